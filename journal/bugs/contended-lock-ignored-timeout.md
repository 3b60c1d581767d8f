# A contended lock ignored its timeout

**Found by** the history check, a model-run test.

**How it showed.** On a node with round trips of 10 ms, `rackpool lock --timeout 200ms` ran for over 15 s while another node took that lock
briefly every 5 ms.

**Cause.** The fast node cleared each tentative word of the slow one. Such a contended attempt was repeated before the deadline and the stop
request were examined. The loop for a page's load lock had the same mistake.

**Fix.** Once the caller may no longer wait, `ContentionLimit` allows eight contended attempts, or more within 125 ms. Failing at the first
would refuse a free lock whenever another lock of its bucket interfered.

**Tests.** `test_busy_lock_times_out_on_slow_node` and `Starvation.LockAttemptEndsBesideShortAcquisitions`.

**Cost.** None. A slow node can exceed its timeout by those eight attempts, and may still lose every race for a busy lock.
