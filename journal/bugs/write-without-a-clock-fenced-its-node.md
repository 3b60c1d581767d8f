# Behind a pool process of 0.3.0, an erase of an expiring key fenced the upgraded node

**Found by** the model-run review of the fixes to values.

**Symptom.** `get` failed with `unavailable`, as documented. `erase` fenced the node, reported an unknown outcome, and ended an unrelated `rackpool lock`.

**Cause.** `PoolClock::has_expired` detached the port after any failed request, because the index writer had no outcome for one.

**Fix.** Erases and conditional writes end with the outcome `missing_clock`, and return the same error as a read.

**Test.** `TimeUpgradeTest.AWriteThatNeedsTheTimeFailsWithoutAFence`.

**Cost.** None.
