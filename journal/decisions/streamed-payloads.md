# Large payloads bypass the cache

## Problem

One node inserted about 1.5 GB/s of pages. That bounded every cold start, with or without a start index, and the write path took 4.7 of
the 13.6 core-seconds of a 2 GB load. [Lazy starts](lazy-starts.md) blamed the payload ring's size of 64 KiB, and
[parallel ranges](parallel-ranges.md) the round trips of single inserts. Both guesses were wrong.

A profile of threads that only call `insert_page` showed the copy into the payload ring, and the kernel's hand-over of the ring's
mutex, which is held during that copy. Each line of the ring was last read by the executor, usually on another core complex, so each
store waited for its ownership. The copy outlasted the mutex's spin, and the rate fell with more threads.

## Options

2 GB of 64 KiB pages on `file`, on 12 cores of a busy machine. Each cell is one run.

| Change | 1 thread | 4 | 8 | 32 | Client core-seconds with 8 |
|---|---|---|---|---|---|
| None | 1.7 GB/s | 1.0 | 1.1 | 0.9 | 4.6 |
| Non-temporal stores for a payload above 4 KiB (chosen) | 3.2 | 3.5 | 3.6 | 3.2 | 2.5 |
| The same, measured again | 3.5 | 4.4 | 3.9 | 3.4 | 2.8 |
| The executor also prefetches the next payload while it hashes | 3.6 | 4.5 | 4.4 | 4.0 | 2.4 |

The prefetch gains less than the runs differ, so it was not kept. A larger ring would cost its size for every node id, and was not
tried. Neither was a batched insert. `native` always used non-temporal stores.

## Cold starts

`bench/starts/deployments.py --runs 1`, with `--selections rack --images files` and `--selections optimized --images files-6gb`, on an
otherwise idle machine with 32 virtual cores (AMD EPYC, family 25). The commits alternated, and each cell has the median and range of
three runs. They are 53 commits apart, so the differences are not those of this change alone.

| Cold start | `0b8f9ce8` (before), s | `e2a1c7e2` (after), s | Core-seconds before | Core-seconds after |
|---|---|---|---|---|
| 2 GB | 3.25 (3.16 to 3.28) | 3.25 (3.15 to 3.29) | 13.1 (12.9 to 13.5) | 12.1 (11.8 to 12.4) |
| 2 GB after `optimize` | 2.04 (2.00 to 2.07) | 1.90 (1.85 to 1.94) | 17.0 (16.3 to 17.2) | 13.0 (12.4 to 13.2) |
| 6 GB after `optimize` | 4.09 (3.84 to 4.43) | 3.34 (3.27 to 3.54) | 45.9 (43.2 to 47.8) | 32.3 (32.1 to 35.0) |
| 2 GB on 32 nodes | 4.42 (4.27 to 4.44) | 4.34 (4.16 to 4.39) | 43.1 (41.7 to 44.2) | 41.4 (40.4 to 43.0) |
| 2 GB on 32 nodes after `optimize` | 3.36 (3.18 to 3.40) | 3.15 (3.07 to 3.21) | 55.6 (54.4 to 57.4) | 53.9 (52.3 to 54.8) |

One node's starts after `optimize` are faster, but 6 GB still misses its target of 3 s. The unmodified start is no faster, so the insert rate
was not its only bound. On 32 nodes the ranges overlap. Their ratio to one node after `optimize` is 1.66 (1.62 to 1.70), against 1.63
(1.56 to 1.70) before, and still misses 1.5.
