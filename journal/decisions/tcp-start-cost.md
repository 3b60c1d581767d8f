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

## Next

The machine is saturated in every variant, so only fewer messages can help. The node knows a start's trace in advance, and could read its pages in
batches of a few MiB ahead of the kernel's requests: about 300 round trips instead of 20,000. That is not built.
