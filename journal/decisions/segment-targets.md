# The segment heap against its targets

## Problem

[segments.md](segments.md) and [checking-segments.md](checking-segments.md) measured most targets on a busy machine. These figures are from
8-core virtual machines that ran nothing else, at `89d7aee` and `bc41d11`, through `bench/scale/benchmark.py` and `scale_scenario`.

| Target | Result |
|---|---|
| Wild stores damage no old or foreign value | `WildStoreTest` and `StrayPointerTest` pass |
| Raw stores into control words are blocked or detected | `ControlWordTest` and `LostIndexTest` pass. These machines have no protection keys, so only detection ran |
| Rollback within 2 s, at 200M keys and a capacity of 1 billion | At most 1.04 s mapped and 1.16 s over TCP, in six failures each, second failures included. At 2M and 20M keys, 1.05 and 1.04 s. The pool had 14 GiB, because the benchmark's 19 GiB did not fit |
| Other writers keep 80% at 95% fill | In 16 GiB, the worst second of two runs was 0.98 at 100 µs, 0.89 at 1 ms, 0.96 after a pause and 1.03 after a kill. **0.41 at 50 ms.** With 45% pages, at least 0.90 for each fault. No put was refused |
| Background work is independent of the size | Six idle nodes took 89, 85, 85 and 93, 97, 81 ms a second at 41 GiB, 410 GiB and 4 TiB. `BackgroundWorkTest` passes |
| A join and a leave cost nothing | Within the noise: -11 to 38 ms at 41 GiB, and 4 to 29 ms at 4 TiB, in seven runs each |
| Private memory under 64 MiB | At most 7.7, 9.8 and 11.5 MiB at 0.5M, 5M and 50M keys, restarts included |
| A claim under 100 µs among 262,144 segments | **Median 110 µs** for the whole insert: 94, 112, 110, 88, 99, 392, 170 |
| 20M publishes/s at 50% fill | Met later, in [scheduling-policies.md](scheduling-policies.md). 32 idle cores had given 25.1M. At `8a89424`, a shared machine gave 18.0, 17.1 and 18.6M on the 21 to 23 cores that it left, and 9.6, 10.2 and 9.7M on 13. Eight cores gave 7.9M with uniform keys (6.8M in 4 GiB), and 10.3M at Zipf 0.99 |
| Tundra's load at 85% fill | At `8a89424`, that shared machine served 100% in three runs at Zipf 0.99, and 100, 101 and 96% of the puts with uniform keys, on 13 cores. Eight cores served 99.5% and 78% |
| Hit ratios | 100%, 100%, and 58.6, 61.5, 59.5% for Zipf images on a busy machine. Slabs had 61% |
| Replay | No violation, error or leak in 23 scenarios. On the eight saturated cores, **`nodes_1000` fenced 4 healthy nodes and `nodes_1000_failures` 1**. Three more runs of each, at `3828133`, fenced none. All 23 at `b49f9f2` gave the same, with **6 in `nodes_1000`** |

## A thousand mapped nodes on eight cores

Four more runs of `nodes_1000` with sampled kernel stacks fenced 1, 3, 1 and 0 healthy nodes. Most blocked threads were sealers inside `mprotect`,
in `vma_prepare`, which takes the pool file's `i_mmap_rwsem`. Next came page faults of clients, waiting for their process's `mmap_lock`. That is
finding 7 of [checking-segments.md](checking-segments.md); [scheduling-policies.md](scheduling-policies.md) has its fix. Separate hosts share no such lock.

## A node with 50 ms round trips

The other writers' rate in each second, over their rate before. Values fill 95%.

| Pool | 10 ms | 20 ms | 50 ms, three faults: median (range) |
|---|---|---|---|
| 4 GiB | 0.72, 0.75, 0.80 | 0.73, 0.59, 0.60 | 0.44 (0.16 to 0.53) |
| 8 GiB | 1.08, 1.05, 0.82 | 0.88, 0.77, 0.74 | 0.50 (0.38 to 0.79) |
| 16 GiB | 0.85, 0.89, 0.91 | 0.92, 1.18, 0.94 | 0.50 (0.25 to 0.69) |
| 24 GiB | 1.23, 1.10, 1.00 | 0.89, 0.78, 1.02 | 0.68 (0.45 to 0.89) |

The bottleneck is P2's grace period. Each spare segment is cleaned once in a grace period, and yields only its garbage. At 16 GiB,
about 30 spare segments of 16 MiB with 4% garbage yield 20 MB. `safe_epoch` lagged by 7 ms in a healthy rack, and by 100 to 190 ms beside
the slow node. That allows 0.4M to 0.8M puts a second, and about 0.45M were measured, of 0.9M before.

Two prototypes bound what a shorter lag can gain, at 16 GiB with three faults each.

| Slow node | Lag, ms | Median (range) |
|---|---|---|
| As it is | 99, 102, 189 | 0.60 (0.23 to 0.80) |
| Renews in one round trip | 79, 77, 79 | 0.74 (0.67 to 0.74) in one fault. In the others the rate before was only half the usual one |
| Makes no calls, which is the limit of any pacing | 102, 100, 100 | 0.64 (0.48 to 0.89) |
| Both | 84, 88, 84 | 0.74 (0.52 to 0.97) |

Neither reaches 0.8, so neither was kept. A node cannot acknowledge an epoch in less than a round trip. What is left is for a slow node to
announce the segments that it reads, as with hazard pointers. That costs it a round trip for each lookup, and was not built.

## Claims

Timers in three runs put 109 to 129 µs of a claim's 126 to 148 into opening the segment, which includes an `mprotect`. Stalls of over 0.5 ms were
48 to 60 µs of that. Waking the cleaner took 12 µs, and sampling the table 2 µs, so the table's size no longer matters. Six more runs with one
timer gave 63 to 383 µs for the claim alone.

I guessed that claims waited for the mutex that the sealing thread holds for a whole batch. Taking it for each seal gave 210, 267, 216, 474 and
332 µs, against 168, 184, 294, 404 and 251 in alternating runs, of which the last five shared their machine with a pool process. It was dropped.

## A hit ratio of 53%

The Zipf ratio had fallen from 58.8 to 53.1%. I suspected the new default of 4 MiB segments, but 2 and 4 MiB both gave 53.0 to 53.5% in four
alternating runs. The shared random generator is seeded differently, so the benchmark's 150 reads were other ones. It has its earlier sequence again.
