# Retries used one dead idle connection after another

**Found by** the test of other projects' bug reports. After a firewall lost its state, a read got `EIO` after 120 s
although new connections worked.

**Cause.** A failure closed only its own connection, and each retry took the next idle one.

**Fix.** A stall or an interruption closes all idle connections of that origin.

**Test.** `test_read_succeeds_after_idle_connections_have_died`.

**Cost.** After such a failure, the next requests open new connections.
