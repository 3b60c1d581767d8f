# Healthy nodes of a large rack were fenced on a contended hypervisor

**Found by** `test_rack_keeps_every_promise[file-1000]`, with seed 4202090526. It is open.

**How it showed.** Joins stalled for about 2.5 s before the first fault. Then 122 healthy nodes were fenced, and 9 rollbacks were late. No check of
values failed. Stolen time was not measured in that run.

**Measurements.** Every later complete run of that seed on the same 32 virtual cores, in order:

| Commit | Stolen time | Healthy nodes fenced |
|---|---|---|
| 56d37e2 | 5 to 21% in samples of 5 s | 144 |
| 98befe0 | 2 to 8% in samples of 5 s | 1 |
| 56d37e2 | 6 to 7% in its first samples | 2 |
| 56d37e2 without 6a7a792 | 45 s in all | 0 |
| 98befe0 | 56 s | 0 |
| 56d37e2 | 34 s, about 3% | 0 |
| 56d37e2 without 6a7a792 | 27 s | 0 |
| 56d37e2 | 25 s | 0 |

**Cause.** Not proven. The fences follow the time that the hypervisor steals from a machine that 1,000 nodes and their writer processes already
saturate. The first guess, a convoy from 6a7a792's priority inheritance, has no support in these runs, but they are too few to exclude a regression.

**Fix.** None. The test's limits and workload are unchanged.
