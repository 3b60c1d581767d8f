# Boosting threads of every time-sharing policy

## Problem

On eight saturated cores, `nodes_1000` fenced healthy nodes ([segment-targets.md](segment-targets.md)). It still did after `4eb6d48`, which
changes mappings at real-time priority.

## Diagnosis

My first probe printed stacks from the lease thread, and that thread stalled for 0.6 s right after printing. The second only signalled a sampler
when a section was late. The three fenced nodes that I read showed the same chain, in each sample over 0.7 s:

1. The late reader had been boosted, and waited for a priority-inheriting lock.
2. An index thread had inherited that priority, and waited in a page fault for `mmap_lock`.
3. The sealer held `mmap_lock` in `mprotect`, and waited in `vma_prepare`, which takes the pool file's `i_mmap_rwsem`.

Index threads join that queue when they claim a segment. They run as `SCHED_BATCH`, and both boosts skipped every policy but plain `SCHED_OTHER`.
So each of them in the queue made all sealers wait until it got a processor. That also delayed seals far beyond their 100 ms.
Applications under `SCHED_IDLE` or `SCHED_RESET_ON_FORK` were skipped too.

## Changes

- A boost applies to each time-sharing policy, and restores it.
- That alone halved the throughput under overload. My inference is that a writer waited longer for a processor than its idle segment stayed
  open, and so claimed one in most time slices. A mapped or native rack of over 64 nodes now keeps an idle segment for `renew_deadline`, under the
  conditions of large remote racks. Values are sealed as early as before.

These are all runs on eight cores of a machine that other work shared. The last three runs of each scenario in the first and last versions alternated.

| Version | Scenario | Healthy nodes fenced | Million lookups/s |
|---|---|---|---|
| `e501a33` | `nodes_1000` | 0, 3, 14, 1, 2 | 7.8, 8.3, 7.0, 8.2, 8.8 |
| | `nodes_1000_failures` | 0, 0, 0, 0 | 7.9, 8.2, 6.3, 8.2 |
| With the probes | `nodes_1000` | 2, 0, 0, 8 | 7.9, 8.8, 7.2, 6.5 |
| The boost, with the second probe | `nodes_1000` | 0, 0, 0 | 3.5, 3.6, 4.3 |
| Both changes, with that probe | `nodes_1000` | 0, 0 | 6.8, 6.0 |
| **Both changes** | `nodes_1000` | 0, 0, 0 | 5.8, 6.8, 6.0 |
| | `nodes_1000_failures` | 0, 0, 0 | 6.5, 4.1, 5.7 |

The second probe reported sections of over 0.3 s 53 times in its run without the boost, and never in the five with it. The price is about a quarter
of the throughput under this overload. With the boost alone, sealers took 11% of the cores in one profile, against 4% while they were blocked.

A process that may not use real-time priorities still has the inversion.

## On 32 cores

These are all runs at `81ac911`. None fenced a healthy node, and each replay below served its offered load. Other work took up to 12 cores at times.
The load average is from before each run, and includes the preceding runs.

| What | Runs | Load average |
|---|---|---|
| `nodes_1000`, p99 of a warm start in ms | 211, 136, 159. The slabs had 102 in one run, and I did not examine the difference | 25, 45, 48 |
| `nodes_1000_failures`, slowest fence/recovery in ms | 1132/1148, 1110/1127, 1122/1149 | 47, 51, 60 |
| Million publishes/s at 50% fill, uniform (busy cores) | 28.8 (31), 20.5 (22), 30.2 (31), 29.7 (31) | 21, 48, 53, about 55 |
| The same at Zipf 0.99 | 27.1 (27), 22.6 (22), 31.6 (31), 24.7 (24) | 22, 48, 50, about 55 |

The other 21 replay scenarios ran once each, without a false fence, violation, error or leak. Tundra's load at 85% fill was served whole in one run
for each distribution.

## The code pages of a join

A review of `b49f9f2` found two defects.

- A join called `dl_iterate_phdr`. If a process forked while another thread held that function's lock, for example in its own join, the child's join
  blocked forever. The segments are now listed once, when the library is loaded. A fork handler would have covered only our own calls, and
  `/proc/self/maps` grows with the number of threads.
- The 64 MiB went to objects in load order, so a large application left none for this library and libc. The library's code now comes first,
  and then the smallest segments. A statically linked code segment of over 64 MiB is still skipped, and so is everything before Linux 5.14.

The same review found no defect in the ticker's handover, `3828133`.
