# Slow ticks ranked a running container's image below a finished job's

**Found by** `test_finished_jobs_do_not_displace_a_running_container`, which failed twice in CI on a slow host and then passed 329 reruns.

**Cause.** Usage words hold epochs. A running image is marked each second as used 2 s ago, and `protect_segment` converted that age to
500 ticks of 4 ms. A job's reads are marked with the current epoch. Ticks are late whenever the ticker has no processor, so 500 ticks
can reach back to before the job.

**Evidence.** The test's node was stopped and continued every few milliseconds during its 4 s of sleep:

| Ticks in 4 s | Share of the running image that stayed |
|---|---|
| 994, 584, 425 | 100% |
| 316, 218, 115 | 44.8% |

The first failure in CI had kept 44.8% too, and a [blocked `fsync`](blocked-fsync-evicted-running-images.md) keeps 44.7%. The tick rate of the
failed runs was not recorded, so this is a sufficient cause and not a proven one. Load alone does not slow the ticks, because the ticker has
real-time priority; that explains the reruns. Steal time does.

| Option | Verdict |
|---|---|
| Mark running images as used now | A load of over 1 s would evict its own pages in a pool of running images |
| Demote an image when its container ends | Also demotes a base layer that runs on another node, until that node's next step |
| **Convert the age with the epochs that the node observed** (`EpochTimeline`) | Chosen |

**Test.** `EvictionOrder` runs the scenario in virtual time, with the node paused for 0, 50 and 80% of the time. The last two fail without the fix.
The system test is an ordinary test again.

**Remainder.** The order still needs the node's steps of 1 s to run. By the code, the protector can wait for the disk when it opens or copies a layer's table.
