# Page size and read-ahead

## Problem

The first version loaded one 256 KiB page at a time. Each load waits 5 ms for the registry, so a
cold read of 384 MB took 8.0 s where the bandwidth allows 0.31 s. In a 12 s run of Tundra's load, 75
of 113 starts were cold. The registry's bandwidth-delay product is 6.25 MB, and the cache may not
fetch much that nobody reads.

## Two sizes

The unit of the index (a page) and the unit of a load (an extent) are separate. An extent is 1 MiB,
with one load lock and one call of the loader. Only its missing pages are fetched again.

| Page (KiB) | Warm 384 MB (ms) | Random 4 KiB read (µs) | Overhead in 16 MiB segments | In 2 MiB segments (computed) | Index slots for each GiB |
|---|---|---|---|---|---|
| 16 | 55 | 2.9 | 7.8% | 6.7% | 65,536 |
| 64 | 42 | 2.5 | 7.8% | 6.7% | 16,384 |
| **128** | 45 | 2.5 | 7.8% | 6.7% | 8,192 |
| 256 | 49 | 3.1 | 7.8% | 14% | 4,096 |
| 512 | 41 | 2.2 | 7.8% | 33% | 2,048 |

These are from a loaded machine, where `memcpy` took 22 to 27 ms, and before the change in
`warm-start.md`; from 64 KiB up the differences are noise. Checksums are for each 4 KiB, so a small
read does not pay for a large page, and registry traffic depends on the extent only. 128 KiB is the
largest page that packs well into the 2 MiB segments of a rack of 1,000 nodes. With streaming, and
the sizes alternating in one process, 128, 256 and 512 KiB took 33.0, 32.0 and 41.5 ms; 3% did not
justify a page size that depends on the segment size. Most of the overhead is the size class: the
header pushes 128 KiB into a block of 136 KiB.

## Read-ahead

One larger synchronous load cannot fill the link: 32 MiB loads would reach 83% before any time for
inserts, and waste 16 MiB at the end of each run. So a `PageReader` loads extents on threads of its
own. The reading thread takes each load lock before it starts a thread, so 1,000 nodes that read the
same bytes start 12 threads in all.

192 MiB, on a loaded machine with all settings running at once; MB/s and fetch ratio:

| Setting | One announced range | One run of 128 KiB reads | Runs of 9 MiB |
|---|---|---|---|
| No read-ahead | 133, 1.00 | 154, 1.00 | 155, 1.00 |
| 4 loads, 1/8 of the run | 300, 1.00 | 386, 1.02 | 142, 1.11 |
| **12 loads, 1/16 of the run** | 524, 1.00 | 371, 1.06 | 146, 1.00 |
| 12 loads, 1/8 of the run | 562, 1.00 | 431, 1.06 | 140, 1.11 |
| 12 loads, the whole run (doubling) | 505, 1.00 | 599, 1.06 | 216, 1.89 |
| 24 loads, 1/8 of the run | 455, 1.00 | 457, 1.12 | 138, 1.11 |
| 12 loads of 256 KiB, 1/8 | 219, 1.00 | 333, 1.01 | 83, 1.11 |
| 12 loads of 2 MiB, 1/8 | 661, 1.00 | 471, 1.12 | 205, 1.11 |

The usual doubling window fetches 89% too much on medium runs. 1/8 was the first choice, until the 9
MiB runs showed 11% of waste and no gain; 1/16 bounds the waste at 6% and is 14% slower on one long
run. 2 MiB extents are faster, but double the bytes fetched for scattered small reads. In a replay,
the cold read of 384 MB now takes 325 to 340 ms, and 4 of 114 starts are cold.

A small forward gap does not end a run. It shortens it by 17 extents for each one skipped, so only
dense patterns keep their read-ahead.

**Not solved:** 64 kB files that are spread over a whole image touch 70% of its extents. Each miss
waits 5.8 ms, and the first start takes over 20 s. Reading through the gaps would be several times
faster at a fetch ratio of 1.4. Recording each image's first start and prefetching that list would
do better than either.

## Reads of refused pages

`page_cache::read` keeps no buffer between calls. While the pool refused pages, each 100 kB read of a scan loaded
its whole 1 MiB extent again: 10.6 times the source's bytes. It showed as a missed deadline under the address sanitizer, and I
first blamed the test's byte generator; removing its instrumentation gained little. A read that continues a first pass and
still misses now loads only its own pages, and the test bounds the scan at 4 times the bytes.
