# The secret of a removed, lazily started image stayed on the node

**Found by** the test of the clients and connectors.

**How it showed.** `records.db` had the pull secret 45 s after the removal.

**Cause.** The removal ended the idle timeouts of the verified chains only. The confirmed provisional tree stayed mounted, and kept its record.

**Fix.** It ends the timeout of that tree too.

**Cost.** None.

**Test.** `test_removal_deletes_the_secret_of_a_confirmed_tree`.

**A second tree.** A review found that the fix ended only one confirmed tree of the tenant, while each repository and index has its own, and none on a node with zero-copy mounts.
The collector now ends all of them. `test_removal_deletes_the_secret_of_confirmed_trees_of_two_repositories` shows the first case; the second was not run.
