# The secret of a removed, lazily started image stayed on the node

**Found by** the test of the clients and connectors.

**How it showed.** `records.db` had the pull secret 45 s after the removal.

**Cause.** The removal ended the idle timeouts of the verified chains only. The confirmed provisional tree stayed mounted, and kept its record.

**Fix.** It ends the timeout of that tree too.

**Cost.** None.

**Test.** `test_removal_deletes_the_secret_of_a_confirmed_tree`.
