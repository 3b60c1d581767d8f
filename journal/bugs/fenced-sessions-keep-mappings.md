# Fenced sessions kept their mappings of the pool

**Found by** the test of the library.

**How it showed.** A node could not rejoin: after one fence under an address-space limit, or after ten on a pool of 4 TiB whose idle threads kept their sessions.

**Cause.** Sessions, locks and drafts own their incarnation, and with it its link's mappings.

**Fix.** Before a rejoin, the supervisor closes the old link as its destructor would, on `file` and `native`. A thread may be anywhere inside a call, so each access announces its link in a hazard pointer. The supervisor sets a flag, calls `membarrier`, and unmaps only if no thread names the link. Otherwise its next iteration tries again. A native link's thread also stored the host's heartbeat, so each attempt to rejoin now does.

Rejected on paper: keeping only the page of the port word leaves holes that are too small for the next mapping, and reusing the addresses would let a stalled store reach the pool.

**Tests.** `test_node_rejoins_under_address_space_limit`. `test_fenced_sessions_keep_failing_while_their_pool_is_unmapped` guards the new mechanism.

**Cost.** Two thread-local stores for each call of the port; not measured.
