# One busy core stopped a renewal

**Found by** the test of b5b3b77, a model-run test. That commit caused it.

**How it showed.** A `SCHED_FIFO` process occupied one of three cores 20 times for 1.3 s. Of 80 healthy nodes, 8 and 9 were fenced in two runs.

**Cause.** The process preempted a renewal whose two threads were [restricted to that core](renewals-saturated-a-large-rack.md).

**Fix.** Every 250 ms, a watchdog lifts the restriction if a renewal is in progress. It starts with the lease threads. When it started with the
writer, the thread sanitizer refused the `fork` in five cases of `RevocationTest`.

| Watchdog's priority | Bursts | Fences |
|---|---|---|
| Normal | 40 | 2, presumably because it waited for the same core |
| Real-time | 70 | 0 |

**Cost.** One more thread, with four wake-ups a second, for each node of such a pool. A preempted renewal is up to 250 ms late, which
a `renew_deadline` below about 400 ms does not allow for.

**Test.** `WriterProcessTest.PreemptedRenewalContinuesOnAnotherCore`.
