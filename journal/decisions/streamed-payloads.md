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
