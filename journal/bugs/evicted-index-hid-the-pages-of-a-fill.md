# After a restart during a fill, an evicted index hid pooled pages

**Found by** a model-run review of the code, and then reproduced.

**How it showed.** The pool lost a page of the index's tables blob, and the node restarted during an outage. A read of a pooled page then timed out.

**Cause.** The names of the receipts derive from the index, which only the pool and the registry had.

**Fix.** A fill copies the blob into the node's table directory, where it stays while a record is unverified. Protecting its pages in the pool would not outlast a node's downtime.

**Cost.** The blob's size on disk, in the tenant's share of the tables, and one unsynced write before the start pack.

**Test:** `LazyStartFaultTest.RestartedNodeReadsThePackAfterTheEvictionOfTheIndex`.
