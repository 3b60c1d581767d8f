# The figures of release 0.3.0

**Problem.** The summary mixed figures of a dozen commits and machines with the targets of 0.2.0. Its comparison with Boost, from `cb446cd`, was older than
the previous release, `1745819`, and described neither.

**Method.** Each table comes from one new virtual machine with 32 cores (AMD EPYC, family 25, Linux 6.18) that ran nothing else. The commits ran alternately,
three times each. Every run is listed, in order. A dash means that the commit lacks the feature. Steal time is the processor time that the host withheld.

## Starts under load and faults

All commits ran under the harness of `0543825`, with their own index load, for 30 s and with the seeds 0, 1 and 2. `87abebf` is the first working version. This machine's host was busy.

| Commit | Starts | Median | p99 | Local p99 | Ratio | M lookups/s of 20 | Steal time |
|---|---|---|---|---|---|---|---|
| `87abebf` | 193 of 333 | 1.99 s | 2.42 s | 316 ms | 7.65x | 15.6 | 1 s |
| | 190 of 320 | 2.29 s | 2.90 s | 334 ms | 8.68x | 14.7 | 41 s |
| | 199 of 333 | 3.12 s | 4.95 s | 451 ms | 10.97x | 13.1 | 148 s |
| `1745819` | 333 | 533 ms | 781 ms | 358 ms | 2.18x | 10.6 | 5 s |
| | 320 | 681 ms | 1.46 s | 432 ms | 3.38x | 7.1 | 41 s |
| | 333 | 7.59 s | 20.12 s | 391 ms | 51.40x | 7.6 | 184 s |
| `0543825` | 333 | 699 ms | 1.09 s | 332 ms | 3.28x | 18.4 | 26 s |
| | 320 | 567 ms | 1.20 s | 321 ms | 3.73x | 19.3 | 15 s |
| | 333 | 591 ms | 988 ms | 340 ms | 2.90x | 19.8 | 22 s |
| `0543825`, TCP without index load | 333 | 5.47 s | 9.72 s | 312 ms | 31.14x | | 17 s |
| | 320 | 3.51 s | 6.24 s | 307 ms | 20.31x | | 2 s |
| | 333 | 6.47 s | 14.23 s | 327 ms | 43.49x | | 85 s |

**These runs show no gain in the p99 over `1745819`,** whose quietest run is better than all three of this release. The release serves about twice its lookups meanwhile, with `put_async` instead of `put`.
[Earlier runs](tundra-load.md) with under 3 s of steal time gave 2.5x, and none has come near 1.4x. At `87abebf`, only the counted starts read their working set from the pool. The others were served by the
node's page cache, so its load was lighter.

- Over TCP, all three runs of `1745819` were stopped after 170 s, without a result. A run of `0543825` took 111 to 124 s.
- **All seven runs on four devices, of which one is erased, failed** (`load_devices`). The first had 177 s of steal time, which I wrongly suspected. In the six below, on another machine, the index load
  ended because one of its nodes was fenced. No wrong value was reported, and every start ended with the right bytes. The repair begins 2 s after a failure, but no profile shows that it is the cause.
  Without starts, 4 threads of that load survived the erasure at 1M lookups/s in one run. So did the whole load in one `--quick` run of 8 nodes at `1f1f5a0`, with a p99 of 7.9 s and 83 s of steal time.

  | | `0543825` | `88f5b9b` |
  |---|---|---|
  | Seconds from the erasure to that error | 3, 5, 4 | 5, 5, 5 |
  | p99 of first starts, s (local: 0.35 to 0.39) | 15.9, 17.7, 16.2 | 16.6, 17.0, 15.8 |
  | Logged fences for a missed `renew_deadline`, with the few injected ones | 18, 13, 18 | 11, 88, 11 |
  | Steal time, s | 6, 8, 24 | 8, 25, 6 |

- The native back end and containerd were not measured again, and are no longer in the summary.

On an idle rack, only `0543825` ran, with under 4 s of steal time. Each start time is the median over 31 nodes.

| | RackPool; local, ms | Ratios | Target |
|---|---|---|---|
| First start | 309, 309, 320; 224, 212, 226 | 1.38, 1.46, 1.41 | 1.3 |
| Second start | 260, 254, 273; 224, 228, 228 | 1.16, 1.11, 1.19 | 1.1 |
| Processor time of a first start | 1,160, 1,180, 1,120; 254, 257, 273 | 4.57, 4.57, 4.11 | 3.5 |

## The index

No step had more than 1.2 s of steal time, except the second saturated run of `1745819` (2.9 s). `1745819` has no `commit_benchmark`, so it ran a copy without `put_async`.

| `commit_benchmark`, 16 clients | `1745819` | `0b8f9ce` | `419514f` | Target |
|---|---|---|---|---|
| Cores at Tundra's load, `put` | See the next table | 10.7, 10.3, 11.0 | 10.1, 10.6, 10.1 | 8 |
| `put_async` | - | 5.5, 5.8, 5.7 | 5.7, 5.5, 5.9 | 5 |
| `put`, without the earlier phases | | 9.8, 9.1, 8.5 | 9.2, 8.9, 9.5 | |
| `put_async`, likewise | - | 5.3, 5.5, 5.1 | 5.4, 5.4, 5.6 | |
| `put_async` on `native` | - | | 7.6, 7.3, 7.3 | 9 |
| `put_async` on four devices | - | - | 14.9, 14.1, 13.7 | |
| M lookups/s at saturation | | 52.4, 63.8, 59.4 | 70.0, 63.0, 62.5 | 100 |
| The same with 28 clients (`put` at `1745819`) | 19.3, 14.3, 17.8 | 60.9, 50.5, 46.5 | 65.8, 57.4, 59.0 | |
| M `put_async`/s of uniform keys, one device | - | 5.5, 5.9, 5.9 | 6.6, 6.6, 6.1 | |
| On four devices | - | - | 3.8, 4.0, 4.2 | 20 |

**Wrong guess: a regression after `0b8f9ce`.** That commit had given 9.1 cores, 5.7 cores and 70M/s, and [a later one](tundra-load.md) 11.8, 6.9 and 54M/s on
another machine. Side by side they do not differ.

**Wrong guess: `1745819` needs 11 cores.** The benchmark counts its own process and one core for the executor, which omits that release's writer processes. A second machine
therefore counted all busy cores in `/proc/stat`. Its steal time was at most 0.8 s a step, and 4.4 s in the first lookups of `1745819`.

| | `1745819` | `fa05994` | Boost |
|---|---|---|---|
| All busy cores, `put` on `file` | 17.8, 17.7, 17.7 | 10.7, 10.2, 9.2 (at 19.8M, 19.6M and 20M lookups/s) | |
| `put_async` on `file` | - | 5.7, 5.3, 5.5 | |
| `put` on `native` | 13.9, 12.7, 13.7 | 15.9, 15.9, 15.4 (at 19.1M, 18.6M and 19.9M) | |
| `put_async` on `native` | - | 7.8, 7.6, 7.2 | |
| Without puts, M/s: single lookups, uniform | 49, 52, 54 | 49, 50, 51 | 92, 92, 93 |
| Single, Zipf | 72, 78, 79 | 67, 68, 75 | 130, 132, 137 |
| Batched, uniform | 163, 186, 169 | 171, 168, 182 | 235, 236, 276 |
| Batched, Zipf | 213, 226, 231 | 216, 217, 244 | 159, 156, 160 |

The rest is from the first machine. Of the index's peers only Boost ran, which had been the fastest in these rows.

| | `1745819` | `419514f` | Boost |
|---|---|---|---|
| Beside 2M offered puts/s, M/s: single lookups, uniform | 5.6, 3.0, 5.3 | 19.9, 26.0, 17.1 | 98, 97, 100 |
| Single, Zipf | 3.8, 3.7, 1.6 | 38.6, 34.8, 25.3 | 128, 128, 128 |
| Batched, uniform | 14.3, 15.9, 16.0 | 55.5, 121.3, 77.1 | 262, 251, 286 |
| Batched, Zipf | 18.6, 17.5, 18.6 | 76.8, 138.2, 114.5 | 114, 111, 116 |
| Batched puts from 32 nodes, M/s | 15.5, 15.5, 15.9 | **5.6, 6.2, 5.3** | 252, 240, 273 |
| Batched puts on `native`, M/s | 8.5, 8.9, 8.7 | **4.7, 5.6, 5.6** | |
| One put on `native`, us | 2.48, 2.25, 2.24 | **2.67, 2.76, 2.71** | |
| Replay, M lookups/s of 19.55: `put` on `file` | 7.4, 8.0, 8.2 | 17.9, 18.9, 19.4 | |
| `put` on `native` | All, on 19.7, 20.1, 20.8 cores | **14.6, 16.1, 16.4**, on 28 cores | |
| `put_batch` on `file` | Not run | All, on 10.5, 9.8, 9.6 cores | |
| `put_batch` on `native` | Not run | All, on 13.3, 12.0, 12.3 cores | |
| 1,000 nodes, of 19.98 | Not run | 19.60, 19.59, 19.35 | |
| Recovery of 250 of them, ms | Not run | 1,120, 1,159, 1,126 | |

**The bold figures are worse than the previous release's.** Nodes then wrote their values in parallel, and now [one executor](one-executor.md) writes all of them.

## Features that `1745819` lacks

| | Runs | Commit |
|---|---|---|
| Longest call, ms: device 0 of four is erased, `file` | 471, 450, 456 | `fa05994` |
| Over TCP | 465, 427, 713 | |
| Device 1 is paused, `file` | 434, 519, 442 | |
| Over TCP | 502, 436, 429 | |
| `resize` to 8 times the pool and index, and 4 times the nodes | 5, 5, 5 | |
| The index grows 16-fold under Tundra's load: ms | 266, 242, 259 | `419514f` |
| M lookups/s meanwhile | 20.0, 20.0, 19.9 | |
| `shard_benchmark`, GB/s: write with two copies; repair; read | 3.5, 3.3, 3.5; 2.9, 3.0, 3.3; 10.8, 10.4, 11.2 | |
| Gateway over Redis for each core: `GET` at depth 1; 16; 128 | 0.95, 1.04, 1.14; 2.04, 1.85, 1.91; 3.78, 3.31, 3.45 | |
| `SET` | 0.92, 0.94, 0.90; 1.12, 0.98, 0.94; 1.18, 1.10, 1.00 | |

No call failed and no value was lost, on an otherwise idle rack. A failover's time is mostly the 400 ms after which a device counts as failed.

## Cold starts

Both commits ran under the harness of `a4e6bff`. The rows without `1745819` ran consecutively, and give the median and range. Steal time was at most 0.1 s in
the first two rows, 10 s over the next four together, and under 2 s for each other one.

| Seconds | `1745819` | `a4e6bff` | Target |
|---|---|---|---|
| 2 GB | 8.52, 8.56, 8.66 | 3.31, 3.28, 3.16 | 4.5 |
| PyTorch | 9.98, 10.08, 10.15 | 4.31, 3.80, 3.97 | |
| 2 GB after `optimize` | - | 1.90 (1.89 to 1.93) | 2.5 |
| 6 GB after `optimize` | - | 3.44 (3.43 to 3.64) | 3 |
| PyTorch after `optimize` | - | 2.19 (1.89 to 2.21) | |
| Share downloaded of a rebuilt layer, one run | - | 21% | 20% |
| 2 GB on 32 nodes; after `optimize` | Not run; - | 4.37 (4.21 to 4.42); 3.06 (3.00 to 3.14) | |
| PyTorch after `optimize`, through containerd | - | 2.14 (2.13 to 2.23); SOCI 16.99, 17.19 | |

## Why targets are missed

| Target | Cause |
|---|---|
| p99 of 1.4x | The starts of 32 nodes queue for one machine's processors: [profile](tundra-load.md#the-p99-the-starts-queue-for-processors) |
| p99 of 3x over TCP | The cipher, copies and messages fill the machine: [profile](tcp-start-cost.md#what-remains) |
| Idle starts, and their processor time | No part dominates: [profile](start-processor-time.md) |
| 8 cores with `put`; the replay and the lookups beside single puts | A put is three serial transfers between cores, and its client spins meanwhile: [profile](tundra-load.md#the-cores-single-puts-saturate-the-executor) |
| 100M lookups/s; batched puts | One executor takes about 170 ns for a batched put, so 6M puts/s, and with them 60M lookups/s: the same profile |
| 5 cores with `put_async` | No profile exists |
| 20M puts/s on four devices | A put takes [two round trips through a chain](direct-loads.md#evidence). No profile exists |
| 6 GB in 3 s | The start ends with the fill, which one node's insertions bound: [profile](lazy-starts.md#measurements) |
| 20% of a rebuilt layer; 32 nodes after `optimize`; a start after `prefetch` | No profile exists |
| Lookups without puts, against Boost | The lines that a lookup loads from memory: [roofline](lookup-and-publish-speed.md#what-stays-missed) |
| Tundra's load on 1,000 nodes | 98% is served. Lease and sealing threads took 37% of an [earlier profile](tundra-load.md#1000-nodes) |
| The gateway | The kernel's `send`, and waits for the executor: [profile](gateway.md#speed) |
