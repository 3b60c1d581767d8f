# The main job in fewer rounds

## Question

[The earlier run](where-the-time-goes.md) on 49 machines was 30 to 75 times from the limit of its links, because the machines waited for rounds in sequence.
One machine with a delay can count rounds, but it has no links of their own, no slow device among 16, and no 32 nodes that contend without sharing cores.
At the earlier size, how far from the limit are the rollout, the starts and the index load now, what do the machines wait for, and what breaks first under rising load?

**The median rollout is 5.6 times faster than with 0.3.0 on the same machines, and the median pooled start 7 times. Every target for 49 machines is still missed.**
The machines still mostly wait, now for the slowest device and for a container's serial misses. No answer was wrong in the table's run, and no healthy node was fenced.

The changes have their own entries: [replays](replay-batches.md), [page inserts](batched-page-inserts.md), [the pacer and index batches](index-batches-over-tcp.md),
[misses](misses.md) and [a rollout's read-ahead](rollout-read-ahead.md).

## The machines

As before: 32 nodes, 16 devices and one registry, each a virtual machine with 8 cores and 32 GiB; a pool of 64 GiB; images of 5.7 GB; 4M keys, Zipf 0.99. The programs
were those of 91cb3706, and each phase ran **once**. The network is a user-space tunnel whose speed varies between runs. In the intervals that I examined, two to eight devices had 20 to 65% steal time.

| Plain TCP, with a responder in Python | Measured |
|---|---|
| Into one node | 563 MB/s |
| All devices to all nodes | 10.3 GB/s |
| One round trip beside the idle rack | 1.3 ms; p99 3.2 ms |
| One round trip while every node probes every device | 2.8 ms; p99 17 ms |

## The table

The limits count only bytes over those links: 384 MB for a start, the download of 2.24 GB before a rollout's starts, and 470 bytes for a lookup with its tenth of an update.
Both loads together need 13.7 GB/s, so the links could carry 75% of them. Shares are of all cores, for nodes / devices, up to the 90% mark or over the offered load.
"Sending" is the tunnel and interrupts. Disks were busy for under 1% of the time.

| Phase | Limit | Measured | Target | 50%, 90%, last | Single requests: median, p99 | Computing, % | Sending, % | Stolen, % | Idle, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Rollout of a new image on 32 nodes | 5.2 s | **76 s, 15x**; median 6.4x | 20 s | 34, 51, 76 s | | 5 / 8 | 3 / 7 | 7 / 12 | 86 / 74 | The next two rows | Slower machines: 17 to 30% steal against 4% |
| Its pull, mount and runc | 4.0 s | 14 s, 3.5x | | 14.0, 14.2, 14.3 s | | | | | | The nodes that load the 17 layers, each once | No tail |
| Its reads, without a trace | 1.2 s | 61 s; median 20 s | | | A miss: about 10 ms | | | | | The container is blocked for 90% of the time, on 1,870 misses in sequence | As above |
| The same rollout with 0.3.0 | 5.2 s | 242 s, 47x | | 187, 210, 242 s | | 3 / 8 | 2 / 6 | 5 / 12 | 89 / 74 | 104 s of pull, and 83 s of misses | Not examined |
| 32 first starts at once, pooled and traced | 1.2 s | **14.8 s, 12x**; median 6.3x | 4.4 s | 7.6, 10.6, 14.8 s | | 8 / 9 | 4 / 9 | 11 / 9 | 77 / 73 | 0.8 s of pull and runc, 0.3 s of computing, and 6.4 s blocked: on the replay of 397 MB, and on 406 misses in sequence | Slower machines: 29 to 41% steal against 5% |
| The same starts with 0.3.0 | 1.2 s | 133 s, 110x | | 55, 89, 133 s | | 3 / 6 | 2 / 6 | 6 / 9 | 89 / 79 | 54 s blocked. Its slow rollout had recorded only a third of the trace | Not examined |
| Starts alone, 11.1/s offered for 30 s | 27/s | 2.7/s | | | 7.8, 33 s | 8 / 9 | 4 / 9 | 11 / 15 | 76 / 67 | The same. A node runs one start at a time, which allows 32 in 7.8 s | Two had 30 to 40% steal. Two, of 28 and 33 s, are unexplained |
| Index alone, batches of 1,024 | 22M/s | **0.73M/s, 30x** | | | Lookups: 41, 110 ms. 102 updates: 115, 234 ms | 7 / 15 | 4 / 9 | 12 / 16 | 77 / 59 | Of 4 threads a node, 3.2 wait for devices | |
| Index alone, batches of 8,192 | 22M/s | **3.3M/s, 6.6x** | 10M/s | | Lookups: 80, 381 ms. 819 updates: 203, 478 ms | 7 / 14 | 4 / 10 | 10 / 17 | 79 / 60 | The same, and 0.4 for locks, the byte budget or the pacer | |
| Both, batches of 8,192, for 45 s | 8.3 starts/s and 15M/s | 1.5 starts/s and 2.1M/s | | Starts: 14, 25, 51 s | Lookups: 128, 671 ms. Updates: 302, 695 ms | 10 / 14 | 5 / 11 | 12 / 15 | 73 / 61 | Devices. A start makes 770 misses, since the container overtakes its replay | Partly steal time |
| **Both with faults**, for 100 s | The same | **1.25 starts/s, 6.6x; 2.0M/s, 7.6x** | 5 starts/s and 5M/s | Starts: 15, 55, 78 s | Lookups: 126, 1,060 ms. Updates: 307, 855 ms | 9 / 13 | 5 / 10 | 13 / 14 | 73 / 62 | The same, and 230 refetches of lost pages | Not separated: lost pages, and steal time |

A start's time counts from its own beginning. The phases with offered starts dropped 226 of 346, 399 of 502 and 958 of 1,103 arrivals. One start failed, because its node was killed.
In the pooled phase, the slowest machine began 14 s late. An earlier pooled phase took 8.0 s at the median and 17 s at most. Two further rollouts, of images whose base layers
were pooled, took 27 s at the median and 69 and 72 s in all. The long tail is now a third of a rollout.

**The library's own gain for the index is none.** With batches of 1,024, 0.3.0 carried 0.65M lookups/s on the machines of the first run below, and the new code 0.38 and 0.59M/s there.

### Rising load and faults

| Load | Achieved | Median; p99 of a batch |
|---|---|---|
| Batches of 8,192 without updates, 40M/s offered | 5.4M/s: 1.1M/s for 8 s, and 11 to 14M/s in the last 5 s | 86; 1,400 ms |
| With updates, 16 threads a node instead of 4, 40M/s offered | 4.7M/s | 303; 1,570 ms |

In those 8 s, one device had 64% steal time, and 2.5 of 4 threads slept on a futex on average over the phase. The byte budget is the likely cause, which was not confirmed.

Nothing broke under these loads. In the last phase, 20 nodes were paused, killed or cut off in turn, and exactly those were fenced. One device's machine was partitioned for 30 s:
its shards failed over within 0.8 s, and no index call failed. The first repair began 5.8 s later instead of 2 s (J27), and the last ended after 23 s. Nodes fetched 1.8 GB again.

### The first run

An earlier run, at cbabead9 and on other machines, chose the second half of the work. Its rollout took 52 s at the median and 59 s in all, of which 19 s were the pull, and its
pooled starts 11 s at the median. It showed 3,000 misses a node beside an idle link, a tree that all nodes read from two devices, and a byte budget that stalled devices made collapse.

Two of its index phases, one of each version, began while a slow node was still inserting, and reported absent keys. Every recorded one was that node's. I first took the slow beginning
of its phases for a cost of the calls; the clients were still joining.

## What stands in the way

1. **A round to all devices takes 20 to 40 ms, where one round trip takes 1.3.** It waits for the slowest of 16 machines, and some always have much steal time. A step of the index load is seven
   rounds: two for the lookups and five for the puts. 128 threads of 8,192 keys in 283 ms are the measured 3.3M/s. Four times the threads raise the latency almost as much.
   Storing objects in the bucket round would save one round. Reading from the faster of a shard's two members was not tried.
2. **A container misses one page at a time.** A traced start has 406 misses, since a tenth of its reads differ, and an untraced one 1,870. At about 10 ms each, they are 4 s and 19 s, or
   nearly the whole target in both cases. Only a better prediction or a faster device's answer can shorten them. The nodes of a rollout run in lockstep, so none can learn from another.
3. **A replay still looks its pages up,** in three rounds to all devices for each batch. Streaming from each device by remembered locations was not built.
4. **The slowest nodes are two to four times slower than the median,** by their steal time. A container cannot be moved.

## One machine

`bench/starts/delayed_starts.py --seed 7` on an otherwise idle machine of 32 cores, before the changes (e7efd4d7) and after them (91cb3706), in three alternating runs. Nobody had tuned on that seed.

| Four TCP devices, seconds | Before | After | Target |
|---|---|---|---|
| Pull without a delay | 4.63, 4.25, 4.38 | 1.49, 1.69, 1.61 | |
| Pull with 2 ms | 17.4, 17.7, 17.7 | 3.08, 3.27, 2.97 | |
| Their ratio | 4.0 | 1.9 | 1.5: **missed** |
| Start without a trace, 2 ms | 32.6, 33.6, 34.3 | 4.56, 4.63, 4.26 | 10: met |
| Traced start, 2 ms | 6.07, 6.27, 6.17 | 1.76, 1.91, 1.67 | 2.5: met |
| Start without a trace, no delay | 3.00, 3.19, 3.11 | 2.02, 2.39, 2.08 | |
| Traced start, no delay | 0.84, 0.81, 0.95 | 0.58, 0.64, 0.58 | |

The delayed pull is now faster than the earlier one without a delay, but the ratio is missed because that one became 2.7 times faster too. The delay still costs 1.5 s, or about 700 rounds in sequence.
Batched inserts alone (49ae2ec3) took the delayed pull from 19.0 s (17.7 to 22.6) to 4.8 s (4.6 to 5.0). The other changes' own gains were measured only on a loaded machine; their entries have them.

With 14 ms of delay, `bench/network/delayed_index.py` rose from 102, 106 and 98 thousand lookups/s to 442, 442 and 444 with batches of 8,192, and stayed at 76 with batches of 1,024.
`bench/network/slow_network.py` passed once with its defaults after all changes.

**The limit of 3% for `file` and `native` is not shown to hold.** The second column of figures is a repetition on another machine. No cause was found.

| Medians, before and after | First | Second |
|---|---|---|
| `file`: pull | 0.750, 0.757 s | 0.736, 0.723 s |
| `file`: start without a trace | 0.727, 0.783 s | 0.695, 0.711 s |
| `file`: traced start | 0.249, 0.283 s; inside the earlier range | 0.253, 0.272 s; inside the earlier range |
| `file`: `get_batch`; `put`; `put_async` | 120, 129M/s; 2.68, 2.68M/s; 6.2, 6.8M/s | |
| `native`: pull; start without a trace; traced | 0.850, 0.899 s; 0.763, 0.766 s; 0.274, 0.267 s | |
| `native`: `put` | 2.05, 1.87M/s; below the earlier range | 2.54, 1.93M/s; below the earlier range |
| `native`: `put_async` | 6.4, 6.8M/s | 7.9, 7.1M/s; below the earlier range |

The losses of `native` did not repeat in a third comparison, of eight runs of 2 s each: `put` gave 2.54M/s (1.99 to 2.69) before and 2.63M/s (2.28 to 2.72) after, and `put_async`
6.76M/s (5.11 to 7.69) and 6.58M/s (6.25 to 7.12). The traced start on `file` remains open.

A comparison of 0.3.0 with e7efd4d7 had two further losses, also without a known cause:
`file`'s saturated mix fell from 65 to 72M lookups/s to 56 to 65M/s, and `native`'s puts of 1 MiB from 3,440 to 3,690/s to 3,140 to 3,210/s.

## Waits under overload

`rackpool torture --nodes 1000 --devices 4` still fails on 32 cores (S9). Each row is one run, on a virtual machine that had 30 to 55% steal time in the following minutes. No answer was wrong.

| Run | Lookups/s | False fences | Late fences | Late rollbacks | Blocked calls |
|---|---|---|---|---|---|
| `file`, seed 3275583245, before | 2,160 | 71 | 3 | 43 | 79 |
| The same, after | 4,088 | **2,878** | 0 | 8 | 89 |
| TCP, seed 1833756629, after | 3,448 | 522 | 1 | 2 | 0 |

The false fences on `file` came as a storm of about 290 a second at the end of that run, during which a shard did not answer the audit. Whether the changes made such a storm more likely is open:
a repetition, with 56% steal time, had not ended after 100 s.

In the same minutes, the load of J17 refused four puts after 10 s in one run on 8 cores without idle time. Two further runs refused none that I saw, though one did not end within its time limit.
The loads of a drain and an erasure beside 100 to 160 readers could not fill their pools in time, and the drain's was as slow before the changes.
