# Where the cores and the p99 of Tundra's load go

**Problem.** On 32 idle cores the `tundra` replay reached 15.9M of 19.6M lookups/s on `file` and 13.8M on `native`, on 27 busy cores. The p99 of first starts
under that load was 3.2 times that of cached local files.

**Method.** Unless stated otherwise, three runs on a virtual machine with 32 cores (Zen 3, Linux 6.18) that ran nothing else. Its host still withheld up to 76
processor seconds in one run. The second and third tables come from two such machines.

## The cores: single puts saturate the executor

One executor completes about 1.9M single puts/s of 32 to 400 bytes there, and the load has 2M. A put then waits 10 us, and every client spins, so the busy cores are
a symptom. Timestamps in the executor, on a busy Zen 4 whose cores exchange a line in 350 ns:

| Puts | Request lines in a round | Polling and listing | Executing | Log and responses | For each put |
|---|---|---|---|---|---|
| Single | 3.8 | 0.54 us | 1.09 us | 0.45 us | 550 ns |
| Batches of 64 | 47 | 2.2 us | 9.4 us | 3.4 us | About 170 ns |

A single put is three serial transfers between cores: the request, its payload and the response. A batch shares them.

| Replay of 8 s | Calls | M lookups/s of 19.5 | Busy cores |
|---|---|---|---|
| `file` | `put` | 14.5, 15.3, 18.9 | 26.7, 27.6, 27.4 |
| | `put_batch` | 19.5 in each run | 14.7, 13.3, 10.1 |
| `native` | `put` | 12.4, 13.2, 16.2 | 27.4, 27.6, 28.3 |
| | `put_batch` | 19.5 in each run | 17.5, 14.0, 12.2 |

**All of that gain comes from the replay, and none from the library.** The replay now sends the updates that are due together, about 46, as one batch, as it always did with
lookups. Rates, sizes and keys are unchanged. The freshness check gives a batch's writes of one key one ticket, and also reports one that outlives the last of
them. An application that needs 2M *single* puts/s from one device still does not get them. The `native` rows, and the starts below, also had the non-temporal payloads of
[another entry](streamed-payloads.md) and the prefetches of the next table, which changed nothing measurable on `file`.

`commit_benchmark`, with values of 64 bytes, took 15.4, 11.8 and 9.2 cores with `put`, and 7.7, 6.9 and 5.8 with `put_async`, in the same runs. The targets are 8 and 5. At saturation,
28 clients reached 42M, 54M and 63M lookups/s on 23 to 27 cores, against a target of 100M.

### Tried for single puts, and not kept

32 clients were offered twice the load for 2 s.

| Change | M lookups/s, beside a tenth as many puts |
|---|---|
| None | 19.3, 19.1, 17.7 |
| The executor requests the ownership of 12 response lines and slots ahead of its stores | 18.8, 18.1, 15.4 |
| That, a prefetch of the line after each request, and no locked instruction for the round count | 19.2, 18.1, 16.8 |
| The client requests the ownership of its next payload lines | 19.3, 17.5, 16.7 |
| The executor stores every value non-temporally | 20.6, 17.8, 18.8 |
| That, and non-temporal payloads of any size | 19.4, 19.1, 17.5 |
| Non-temporal values with the three changes of the third row | 21.5, 18.6, 19.0 |

Non-temporal values gain about 6% at saturation, and [add latency](one-request-puts.md) to every other put. I had expected most from the response lines, which each waiter holds.

Groups of 120 instead of 64 writes, together with one request for an ordered batch, changed neither `put_async` (5.6, 5.8, 6.4 cores against 7.0, 5.5, 5.7) nor the gateway's `SET` at
depth 128 (0.86, 0.85, 0.73M/s for each core against 0.69, 0.85, 0.90; Redis had 0.51 to 0.84). Only the single request stays, because it saves a round trip over TCP and removes a branch.

## The p99: the starts queue for processors

With `put_async` in the index load, runs of 15 s with 167 starts gave 2.42 s, 868 ms and 806 ms, against 476, 353 and 317 ms on local files, beside 15.7M, 20M and 20M lookups/s. Their steal
time was 28, 2.7 and 0.3 s, and a sampling profiler ran at 199 Hz. These are means, in ms, of the middle fifth and of the slowest 4% of the third run:

| Step | Local, middle | Local, slowest | Pool, middle | Pool, slowest |
|---|---|---|---|---|
| Until the container's program runs | 56 | 112 | 193 | 481 |
| The replayed 346 MB | 146 | 170 | 165 | 159 |
| The differing 38 MB | 16 | 18 | 118 | 136 |
| Of those, on a processor; waiting for one | 15; 1 | 18; 0 | 55; 13 | 60; 23 |

| Busy in that run | Cores |
|---|---|
| FUSE workers | 5.0 |
| The trace's replay, the mounts and the unmounts | 4.0 |
| Containers and runc | 2.5 |
| The nodes' tables | 1.8 |
| The commands, mostly the lookups in the container's overlay | 1.8 |
| The index load, its cleaners, the leases and the executor | 10.5 |

A start thus costs 1.4 processor seconds, and the machine is 82% busy before any burst. One machine stands for the whole rack, so this queue would not exist on 32 machines.

**Wrong guess: the index load causes the p99.** The kernel schedules each session as one group, and the commands shared theirs with the index load. On a second machine:

| Change | p99, ms | Local p99, ms | Steal time, s |
|---|---|---|---|
| Each command, and the index load, has its own session | 1,038, 1,366, 1,347 | 351, 385, 345 | 6, 19, 2 |
| The index load's session also has nice 10 | 1,314, 1,543, 1,328 | 395, 342, 413 | 23, 30, 17 |
| No index load | 1,193, 1,048, 704 | 316, 361, 383 | 27, 13, 5 |

Neither change was kept. Without any index load the ratio is still 1.8 to 3.8, so 1.4 needs a start of about half the processor time. No part of it exceeds a third; see
[the earlier attempts](start-processor-time.md).

## 1,000 nodes

With `put_batch`, runs of 6 s reached 13.0M, 13.3M and 14.8M of 20M lookups/s on `file`, and 14.0M, 14.2M and 6.4M on `native` (the last with 76 s of steal time), on 27 to 30 cores. None
fenced a healthy node. In a profile of 375 nodes on 12 busy cores, the lease and sealing threads took 37% of the nodes' time, mostly in thread switches and in waits for the executor.

I suspected that waking those threads occupies the executor, and limited its wake-ups to a tenth of its time. With 1,000 nodes on 12 cores of a machine at load average 200 to 350, and 12M lookups/s
offered, that gave 12.0, 8.1, 12.0 and 4.7M/s against 11.3, 12.0, 0.1 and 8.5M/s. With 700 nodes and 5M/s it changed nothing, so it was not kept. The run of 0.1M/s had calls of 4 s and fenced four healthy
nodes. Its cause is unknown, so F5 stays open.

A pool reserves ports for 16 times its nodes, and each poll loaded all their doorbells. It now loads only those of attached ports. That change was not timed by itself.
