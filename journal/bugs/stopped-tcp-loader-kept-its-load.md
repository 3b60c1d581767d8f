# Over TCP, a loader that was being stopped kept its load for over 2 s

**Found by** a run of `.ci/run`, in `test_healthy_node_waits_at_most_2_s_for_a_slow_loader[processor-tcp]`: the waiter needed 3.5 s.

**Cause.** Over TCP, the whole duration of a monitor's step was credit, because a step can queue behind the node's own stores. A trace showed steps
of 100 ms in which the process had been stopped. [slow-loaders.md](../decisions/slow-loaders.md) fixed that for the other back ends only.

**Fix.** After a sleep that ended 50 ms late, which no link causes, the limit on a step's credit applies over TCP too, for one window.
A first version limited only the step before the late sleep, and left 3 of 96 waits above 2 s.

| That test's scenario, on 8 cores of a busy machine | Waits | Above 1 s | Above 2 s |
|---|---|---|---|
| Before, 12 racks at once | 95 | 24 | 10 |
| After, 12 racks | 96 | 7 | 4 |
| After, 6 racks | 96 | 2 | 0 |

**Remainder.** A stop before the first late sleep still gets its full credit, and a waiter on busy cores demands a larger difference.

**Test.** The test that failed, unchanged. It fails only intermittently without the fix.

**Cost.** A TCP loader that is both starved and limited by its link can be taken over sooner. The lateness includes the saturation check's spin of 30 ms,
so 20 ms suffice after one. Neither effect was measured.
