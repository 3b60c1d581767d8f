# The warm start

## Problem

A warm start is one thread that reads 384 MB and checks it. The first version took twice the time of
`memcpy` with the same checks (p50 58 against 28 ms under Tundra's load), right at the limit. Index
lookups were under 5% of it. The rest, on one core:

| Step | ms for 384 MB |
|---|---|
| `memcpy` from memory (`rep movsb`) | 12 |
| Copy into the simulated cache and the output, with a lock for each 4 KiB | 23.5 |
| XXH3 of each 4 KiB | 5.6 |
| The runner's check | 5.4 |

The three steps ran one after another for each 128 KiB, so memory was idle a third of the time.

## Options

From a standalone model of the loop, with all variants interleaved; medians in ms. The machine was
loaded, so the rows come from two runs, each with its own reference.

| Variant | Run 1 | Run 2 |
|---|---|---|
| `memcpy` and the check | 30.6 | 24.5 |
| Copy the page, then hash it (first version) | 48.1 | 42.0 |
| The same, with the cache in a huge page | 48.8 | |
| `rep movsb` to the cache, then to the output | 48.2 | |
| Take 32 locks at once, then copy | 44.8 | |
| Do not fill the cache at all (not allowed; a bound) | 40.4 | |
| Copy and hash 4 KiB in turn, prefetching 4 KiB ahead in the copy | 42.1 | 34.2 |
| **Copy and hash 4 KiB in turn, prefetching inside the hash loop** | | 29.9 |
| Hash inside the copy loop | 35.9 | 28.7 |

The wrong guess was that the simulated cache's second copy is the cost. Removing it gains less than
overlapping the hash with the memory latency. A burst of 64 prefetches before the hash gains little
too; they have to be spread over the computation.

Hashing inside the copy is 4% faster than the choice, but puts the checksum into the fabric and
needs a hand-written hash. The choice keeps the library's XXH3: its accumulation loop already issues
one prefetch for each line, at a distance that is a documented macro, and `base/prefetching_hash.h`
points that distance into the pool. Where a round trip has a cost (TCP, the latency profile), the
range is still loaded in one batch.

## Gains in the library, each by itself

Ratio to `memcpy` with the same checks, alternating in one process:

| Change | Before | After |
|---|---|---|
| Streaming with prefetches in the hash | 1.91, 2.02 | 1.59, 1.67 |
| Contiguous reads of 1,000 bytes share one buffered page | 2.95 | 0.78 |
| The same, 4 KiB | 1.88 | 1.10 |
| The same, 33,000 bytes | 1.61 | 1.38 |

Buffering gains nothing from 64 KiB up, where it is off. Prefetch distances of 8, 20 and 32 KiB were
no better than 12 KiB. Prefetching the cache's own frames for writing was worse (1.62 to 1.71).

Two smaller steps, switched on and off in turn inside one process; tenth percentile in ms, three
runs:

| Variant | ms for 384 MB |
|---|---|
| Prefetches in the hash only | 31.9, 36.4, 34.8 |
| The copy also prefetches, across pieces (the processor may drop a prefetch) | 29.2, 34.0, 32.5 |
| One more line 24 KiB further ahead, to start the page walk of the virtual machine early | 29.2, 33.5, 32.1 |
| **The same, 72 KiB ahead** | 28.6, 33.2, 31.3 |

The early page walk gains 2 to 4% here, and nothing in the medians of a heavily loaded machine.

## In the whole system

On an idle machine of an older generation (32 virtual cores, AVX2 only), Tundra's load with one node
paused and one killed; three alternating runs of 8 s:

| Commit | Warm p99 (ms) | `memcpy` p99 (ms) | Warm p99 at ten times the starts (ms) |
|---|---|---|---|
| `3ab7da6`, which streams with AVX-512 only | 110, 104, 105 | 64, 81, 62 | 648, 596, 428 |
| `5b0f16e`, which streams there too and has other changes to the index | 103, 101, 88 | 67, 63, 60 | 428, 357, 254 |

Ten times the starts does not fit that machine. A start takes over 70 ms of a core, 111 a second take
8 cores or more beside the index load's 11 to 13, and every thread slows down as the memory system
and the sibling hardware threads fill.
