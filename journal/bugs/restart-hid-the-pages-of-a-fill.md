# After a restart during a fill, pooled pages needed the registry

**Found by** the test of lazily started containers.

**How it showed.** A node restarted during an outage, and its container got `EIO` for a file that another node read from the pool.

**Cause.** The restarted fill asked the registry for the referrers before it could read any receipt.

**Fix.** The provisional record keeps the statement and its signature, which the node verifies again with its current keys.

**Cost.** About 700 bytes in each provisional record.

**Test.** `LazyStartFaultTest.RestartedNodeReadsThePackWithoutTheRegistry`.
