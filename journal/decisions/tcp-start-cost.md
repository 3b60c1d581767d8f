# Where a start's time goes over TCP

## Problem

At 11.1 first starts a second, without index load, the p99 over TCP was 66 to 111 times that of cached local files. The target is 3.

## Profile

One start at a time of the 6 GB image, which reads 440 MB from the pool, after the [change of cipher](tcp-cipher.md). The machine was loaded,
which inflates every wake-up.

| Quantity | Per start |
|---|---|
| Processor time of the nodes; of the pool process | 2.6 to 2.8 s; 2.2 to 2.4 s |
| FUSE reads | 7,800, of 55 KB on average |
| Requests to the pool process | 28,000, of which the eight nodes' leases are an estimated 6,000 |
| Cipher and copies | About a tenth of the samples |
| `sched_yield` and the context switches under it | 17% |
| The rest | Mostly sending small messages, and waking their receivers |

So the cost follows the number of messages, and no longer the bytes. Each FUSE read takes its own two or three round trips.

## Tried

`bench/starts/benchmark.py --scenarios load_tcp --runs 1 --duration 6 --load-factor 0.0001` on a quiet machine with 32 virtual cores, one run of 53
starts each. The first run had 43 s of steal time, and the others at most 1.1 s.

| Variant | Median | p99 | Over cached local files |
|---|---|---|---|
| As built: 32 event loops, and both sides poll | 5.9 s | 7.8 s | 26x |
| Nobody polls | 3.6 s | 4.2 s | 16x |
| Nobody polls, and no pacing | 4.1 s | 4.8 s | 18x |
| 8 event loops, and nodes do not poll | 5.3 s | 6.2 s | 25x |
| That without pacing | 5.9 s | 7.0 s | 25x |
| 4 event loops, likewise | 11.8 s | 16.3 s | 63x |

Two guesses were wrong. Fewer event loops, which would sleep less often, only made the pool process the bottleneck. The pacer does not cause the
queue. Polling was kept, because it doubles the rate of small lookups and the first row's steal time leaves its cost here uncertain.

## Batches

| Option | Verdict |
|---|---|
| Read the trace's pages into a buffer ahead of the kernel's requests | One more copy, flow control between two processes, and no gain for other reads. Not built |
| **A FUSE worker takes all waiting reads, up to 1 MiB, and answers them together** | Chosen. The replay and the kernel's read-ahead already queue many requests, and batches grow with the load |

For each start of a 1.5 GB image, which reads 96 MB in 2,000 FUSE requests, on 12 cores of a busy machine. Rows are comparable
within a group.

| Variant | Pool process, s | Nodes, s | TCP segments | Batches |
|---|---|---|---|---|
| No batches | 0.41 | 0.42 | 14,100 | |
| Batches, 12 workers | 0.23 | 0.38 | 6,300 | |
| 4 workers | 0.20 | 0.34 | 5,800 | |
| **2 workers** | 0.17 | 0.26 | 5,300 | |
| | | | | |
| 12 workers | 0.17 | 0.29 | 6,000 | 493 |
| **2 workers** | 0.15 | 0.26 | 4,800 | 366 |
| 2 workers, and no polling for the pool | 0.13 | 0.24 | 4,900 | 366 |

The same at 11.1 starts a second of the 6 GB image, without faults, on a quiet machine of CPU family 25 without AVX-512. Each cell has two
runs of 53 starts in one rack, and cached local files had a p99 of 0.27 s.

| Variant | p99, s | Processor seconds of a start | Steal time, s |
|---|---|---|---|
| Batches, 4 workers | 2.24, 2.31; 1.88 in a third run | 3.23, 3.22; 3.11 | 7.8, 11.5; 0.3 |
| No polling for responses above 128 KiB | 2.01, 1.96 | 3.06, 3.07 | 0.8, 1.6 |
| No polling for the pool | 4.71, 2.24 | 3.16, 2.99 | 11.3, 3.0 |
| No polling at all | 1.78, 1.89 | 2.89, 2.88 | 0.5, 0.7 |
| 2 workers | 2.11, 1.79 | 3.13, 2.90 | 5.2, 0.2 |
| The `file` back end | 0.42, 0.45 | 1.29, 1.21 | 0.1, 0.1 |

At equal steal time, polling no longer changes the p99, so it stays. `SO_RCVLOWAT` made starts 30 times slower, and the cause was not examined.

## Round trips beside the reads

| Finding | Change |
|---|---|
| Reporting a hit to the evictor took one or two round trips for each segment | Two for a batch |
| The thread that protects an image's pages had an eighth of all busy samples. It loaded 1.3 KB for each page, 64 pages at a time, and took up to four round trips for each segment | 128 bytes for each page, 512 at a time, and four round trips for 512 segments |
| A read of part of a page took a third round trip, after the header | Up to 512 KiB of ranges are loaded with their headers, into private scratch. This replaces the load of whole blocks |

The first row is part of every batch above. The other two, and the change from 4 workers to 2 by default, have not been timed with 53 starts
and no faults. `bench/starts/benchmark.py --scenarios starts_tcp --runs 1` times them with the rest, for 30 s (333 starts) and with faults.
Three runs at `e2a1c7e2`, on 32 virtual cores of CPU family 25:

| Median | p99 | Over cached local files | Steal time |
|---|---|---|---|
| 5.90 s | 11.70 s | 38x | 22.8 s |
| 4.66 s | 8.79 s | 29x | 5.3 s |
| 6.64 s | 13.77 s | 49x | 30.6 s |

No earlier commit was measured in this scenario, so these runs do not show the effect of those changes.

## What remains

The measured p99 is 7 to 8.6 times that of cached local files over 53 starts without faults, and 29 to 49 times over 333 with faults.
On that processor, the cipher takes 0.4 s of a start, and the copies and the
kernel's TCP an estimated 0.45 s. With the 1.25 s of `file`, 11.1 starts a second need 23 of the 32 cores before any round trip, so
the target of 3 needs a faster cipher or separate machines as well as fewer messages.
