# Where the main job's time goes

## Question

On one machine, 32 nodes and the pool compete for the same cores, so [that profile](tcp-start-cost.md) cannot say what limits a rack.
With 32 nodes and 16 devices on machines of their own: how far are the rollout, the starts and the index load from the limit of
the links, at which load does the rack break, and why?

**Over TCP it is 30 to 75 times from the limit, and the machines mostly wait.** No answer was wrong and no healthy node was fenced.
These runs say nothing about the `file` and `native` back ends, whose loads take no round trip.

## The machines

32 nodes, 16 devices and one registry, each a virtual machine with **8 cores and 32 GiB, not Tundra's 128 cores**. The pool had 64 GiB.
The programs were those of 296174db, with the experiments' constants read from the environment. [The driver](../../bench/README.md#the-main-job-on-separate-machines)
ran each phase **once**, with one image of 5.7 GB (2.24 GB compressed, 17 layers) and 4M keys of 32 to 400 bytes, Zipf 0.99.

The network was a user-space tunnel. A device's median steal time was 5 to 11%, and the worst one's 33 to 59%; which device was
the worst changed within minutes. Equal loads therefore differ by up to a factor of three between phases.

| Plain TCP, with a responder in Python | Measured |
|---|---|
| Into one node; out of one device | 504 MB/s; 626 MB/s |
| All devices to all nodes | **9.8 GB/s**, for 1.5 cores of sending on each device |
| One round trip beside the idle rack | 2.3 ms; p99 5.4 ms |
| One byte from each of the 16 devices, for one node | 4.3 ms; mean 8 ms; p99 96 ms |
| The same for all nodes at once | 11 ms; **mean 14 ms**; p99 105 ms |

## The table

The limits count only bytes over those links. A start needs 384 MB, a lookup 280 bytes (a bucket and a mean value), and an update
two copies of 216 bytes. A rollout must first download and verify its image: 3.6 s at 626 MB/s. The whole job needs 10.7 GB/s, so
these links could carry 91% of it.

Shares are of all cores, for nodes / devices, up to the 90% mark or over the offered load. The sampler is 1% of "computing". "Sending" is the
tunnel and interrupts. Disks were busy for under 1% of the time in every phase.

| Phase | Limit | Measured | 50%, 90%, last | Single requests: median, p99 | Computing, % | Sending, % | Stolen, % | Idle, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Rollout of a new image on 32 nodes | 4.8 s | **162 s, 34x** | 143, 148, 162 s | | 2 / 5 | 4 / 12 | 2 / 9 | 92 / 74 | The next two rows | |
| Its pull, mount and runc | 3.6 s | 88 s, 24x | 87.9, 88.0, 88.1 s | | 2 / 6 | 4 / 12 | 2 / 12 | 92 / 71 | 23 nodes wait for the 9 that load layers. On average 121 threads wait for devices, and 62 sleep in the pacer or between polls | No tail: all wait for the last layer, and then 5 s for the tree |
| Its reads, without a trace | 1.25 s | 74 s, 59x | 55, 60, 74 s | A batch of reads: 9 ms on average | 2 / 5 | 5 / 12 | 2 / 5 | 91 / 78 | The container is blocked for 98% of the time, on 6,000 misses in sequence | Slower machines: 5 to 8% steal against 1.4%, for equal work |
| 31 first starts at once, pooled and traced | 1.25 s | **74 s, 59x** | 49, 56, 74 s | | 3 / 5 | 4 / 10 | 3 / 12 | 91 / 73 | Of a start, 1.6 s is the pull and runc, 0.5 s computing, and 47 s waiting for 1,300 batches. The pacer has 8% of the FUSE workers' waits | Slower machines: 10 to 13% steal against 1.4% |
| Starts alone, 0.3/s offered | 0.76 s each | 12 to 21 s for the first six | | 16 s, 150 s, of 9 starts | 2 / 4 | 2 / 7 | 1 / 4 | 95 / 85 | The same | More work: [the trace was discarded](#slow-starts-discard-the-trace) |
| Index alone, 20M lookups/s and 2M updates/s offered | 30M/s | **1.0M/s and 0.10M/s, 30x** | | 1,024 lookups: 31, 189 ms. 102 updates: 75, 298 ms | 4 / 10 | 9 / 20 | 7 / 8 | 80 / 63 | Of 4 threads a node, 2.5 wait for devices and 0.9 in the pacer | |
| Both, 11.1 starts/s offered for 80 s, on 29 nodes | 10 starts/s and 18M/s | **0.17 starts/s, 60x; 0.49M/s, 37x** | 124, 149, 171 s | Lookups: 55, 546 ms. Updates: 121, 644 ms | 3 / 7 | 6 / 16 | 3 / 8 | 87 / 68 | The pacer has 60% of the FUSE workers' waits and half of the index clients'; devices have the rest | More work: no trace, where the median start had a quarter of one |
| **Both with faults**, for 100 s | The same | **0.13 starts/s, 75x; 0.28M/s, 65x** | 173, 186, 235 s; one of 32 exceeded its timeout of 240 s | Lookups: 94, 1,800 ms. Updates: 215, 2,020 ms | 3 / 8 | 6 / 14 | 3 / 13 | 88 / 65 | The same, and the repair's copies | Faults: the last was cut off, and the unfinished one paused. Most had no trace |

A node runs one start at a time, so the last two phases dropped 847 of 876 and 1,071 of 1,103 arrivals. Their starts outlasted the index
load. The long tail is 9 to 24% of a phase: the median is the problem.

All 200 finished starts had the right digest, and 150M lookups the right bytes. Two phases at 0.5M and 2M lookups/s began too early,
while a node with 35% steal time was still inserting. Every absent key that the second one recorded was that node's.

### Rising load and faults

| Offered lookups/s, with a tenth as many updates | Achieved | Median; p99 of a batch |
|---|---|---|
| 0.5M, beside the late insertion | 0.5M once all nodes had begun | 44; 198 ms |
| 2M, likewise | 1.14M | 29; 145 ms |
| 5M | 0.88M | 35; 252 ms |
| 20M | 1.01M | 31; 189 ms |
| 20M without updates | 1.77M | 51; 391 ms |
| 20M in batches of 8,192 | 0.38M | 699; 2,940 ms |
| 20M without the pacer | 0.39M | 60; 220 ms |

The index saturates at about 1M/s with these 128 threads, and stays there under overload. Starts saturate at about 0.6/s.

In the last phase, 20 nodes were paused, killed or cut off for 2.5 s in turn, and one device's machine was partitioned for 30 s. Its shards
failed over in 0.7 s, and no index call failed. The second copies were complete after 28 s. The map named them only after 10 s, though repairs
begin after 2 s; the replicas' allocation lies between, and was not timed. Nodes fetched 486 MB again. The device's return moved shards for
95 s, and the index fell to 0.05M/s meanwhile.

**The two nodes that were fenced early in their replay were the slowest.** They made 11,000 and 13,000 batches, against a median of 3,200. The
unfinished one kept reading, but only 10 KB a batch and 131 MB in all. Probably the kernel reads single pages after a failed read-ahead; that was not confirmed.
The source shows that a fence drops the replay: `handle_absent_pages` fails each read-ahead request at once, the queue drains, and nothing
repeats it after the rejoin. That is [an open issue](../../docs/known-issues.md).

## What stands in the way

1. **Every round waits for the slowest of 16 devices.** A system-call trace shows a batch of page reads making three rounds in sequence,
   each to all devices. A plain round takes 14 ms where one round trip takes 2.3. Three of them, for 1,300 batches on two workers, are
   27 s of the 47. That is also up to 60,000 exchanges a start, or 690,000/s at 11.1 starts/s, and the devices never
   received more than 250,000 packets/s together. More concurrency cannot close that gap. A start needs fewer and larger exchanges: the trace's
   pages looked up once, and then streamed from each device independently.
2. **A miss outside the trace costs 9 ms,** and a container makes one at a time. Nodes of a rollout have no trace, and learn nothing from each other.
3. **A layer is stored page by page,** each with its own round trips. The devices received 7.3M packets during the pull, or 80 for each 64 KiB,
   while the registry's link was 4% used. Pages need batched inserts, as values have in `put_batch`.
4. **The pacer takes a slow machine for congestion.** It measures the lease's round trip, which passes the root shard's two devices. One of
   those had 38% steal time under both loads, when all nodes paused although the links were 4% used.

## Tried

| Change | Without | With | Verdict |
|---|---|---|---|
| Batching a separate node's FUSE reads; three nodes each, at the same time | 24.7 s | 15.7 s | **Kept.** The mount read `pool.transport`, which only `up` passes on, so no rack of several machines had batched. The table includes it |
| No pacer, in a rollout's pull | 79 s, 88 s | 52 s, with no fence | Not kept: it is one run, and [slow networks](slow-networks.md) need the pacer |
| No pacer, in a start. This and the next three ran on one node each, at the same time | 20.1 s | 24.8 s | No gain |
| 16 FUSE workers, woken by batches of 64 KiB | 20.1 s | 16.0 s, 10.6 s | Not kept: it doubles the batches, and so the exchanges |
| 64 open ranges for each replay thread, not 8 | 20.1 s | 24.2 s | No gain |
| That with 4 and 16 workers; 256 ranges with 16 | 20.1 s | 19.0 s, 17.8 s; 21.4 s | Within the noise |
| 4 devices, in a rollout | Pull 88 s | Pull 174 s; no container finished in 220 s | Worse. Layers were loaded 26 times instead of 17, and the registry sent the image twice |

My guess before the run was that a node's two FUSE workers and the pacer limited a start. Neither did. I then expected fewer devices to help,
but they concentrate the packets, and the root's slow tail was one of the four.

## Slow starts discard the trace

A start withholds 1/61 of the trace, and three starts in a row that leave this sample unread [discard the trace](start-traces.md). But a start
first stored its result after 25 ms without a miss, or after 2.5 s, when a slow container has read little of its sample. At 0.3 starts/s, three
began within 5 s. The next three replayed nothing, and the loaded rack never recorded a whole trace again, because a recording ends after 60 s.

`test_unfinished_starts_keep_the_trace` reproduced it on one machine. The fix was not measured on separate machines.

| Option | Verdict |
|---|---|
| Store only after the replay has ended | A container can be slower than its replay, and the prefetcher has no completion for each tree |
| Defer only the discard | Each early store would still remove its sample, 1/61 of the trace |
| Evaluate the sample in the recording's last store | That store is skipped once another start has stored, so a busy rack's trace would never shrink |
| Early stores only add misses. When the recording ends, its unused sample is removed from the current trace | **Chosen.** A wrong trace lasts up to ten minutes longer, or until the image is removed |

A sample counts only if the current trace still has a quarter of it, so old recordings cannot discard a new trace. A first version counted any
remainder: when two starts had withheld the same sample, the second saw only its used blocks, and reset the count. A container's misses are
still recorded for only 60 s, so three starts that read under a quarter of their samples in that time still discard the trace.
