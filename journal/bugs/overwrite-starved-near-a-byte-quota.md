# A node's other threads starved an overwrite near a byte quota

**Found by** one failure of `OverwriteQuotaTest.ConcurrentOverwritesNearTheQuotaAreNotRefused` under the thread sanitizer in CI, at 25 to 40% steal time. Its output
is lost, so this cause is inferred. That build passed 55 of 55 runs on two cores, of which a real-time process took 40 to 93%; the same workload failed in the
simulator with round trips of 10 ms. Release 0.3.0 has it.

**Cause.** A write that fits only once pending ones have ended polled at intervals of up to 250 ms, and was refused after a lease. A thread whose write ended
charged its next one at once, and so kept the headroom.

**Fix.** A node's waiters for one tenant have tickets, and only the earliest polls the table. The lease counts from the last admission of an earlier waiter, and the
whole wait lasts at most five. A write within the node's budget takes no ticket.

**Left.** The waiters of different nodes have no order.

**Test:** `OwnQuotaTest.ConcurrentOverwritesNearTheQuotaStarveNoThread`.
