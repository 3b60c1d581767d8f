# The replay runner

## Problem

The runner offers up to 200M lookups/s and 42 GB/s of reads from 1 to 1,000 processes, and checks
every byte, on the same 32 cores as the system that it measures. Whatever it costs is taken from the
result. It must also find stale values without adding synchronisation that the workload lacks.

## Freshness

Upserts from many writers have no order, so "a higher sequence number is newer" is false.

| Option | Why not |
|---|---|
| Record a history and check it afterwards | 20M records a second |
| Serialise the writes of a sampled key | Removes the contention on the hottest keys, which is what the workload tests |
| A generation for each key that advances whenever no write is in flight | One paused or killed writer freezes the generation, so the check is off exactly during faults |
| A ring of recent writes for each key | A very stale value has left the ring and looks like a slow writer's |
| **A ticket for each write, and each writer's latest completion for each key** | Chosen: exact, wait-free, one shared load for a lookup; 512 bytes for each writer and tenant |

`src/replay/key_checker.h` has the rule. One bit for each key extends the check of absences to all
keys, and tells the final clean-up which keys of a sparse key space may exist.

## Cost

| Part | Choice | Measured |
|---|---|---|
| Layer bytes | One multiply and two shifts for each 32-bit word, with a 64-bit key for each 4 KiB. zstd -15 gains nothing on it | 5 ms to check 384 MB |
| Values | An arithmetic sequence seeded by key, writer, sequence number and size; a masked last vector | 5 ns for 216 bytes |
| Zipf | An alias table over 1,024 buckets, 16 KiB, no `pow` | The distribution is within 0.3% of the exact one |
| Batch size | 32 | 64 and 128 cost the same: 313-371 ns of CPU for each lookup on a loaded machine, in every case |
| Pacing | Bursts every 1 ms at 32 threads and every 31 ms at 1,000, staggered | 32,000 wakeups a second at any size |

Sampling and checking together are about 12% of an index thread's time in a profile at saturation.

**A wrong guess.** The kernels were written once with 64-byte vectors and compiled for three
instruction sets, on the assumption that the compiler splits a wide vector well. On a second
machine the `memcpy` peer took 113 ms in place of 29 ms. Forcing each path showed the cause: GCC 12
moves such vectors through the stack. Checking 384 MB took 6.5 ms with AVX-512, 67 ms with AVX2 and
42 ms with SSE2. With the width as a template parameter it takes 5.1, 12.9 and 33.6 ms. The ratio to
`memcpy` had looked better there (1.3), because the slow check was in both terms.

## Scheduling

Index threads run as `SCHED_BATCH` at nice +5, and yield every 250 µs while they have a backlog.
`SCHED_IDLE` or nice +19 would favour starts more, and was not built: a thread that is starved inside
a read section gets its node fenced, and at 10 starts for each core the wait would be 2 s. With a
`renew_deadline` of 100 ms on a machine at load average 80, where the rack got 8 cores, there were 5
false fences in 5 s. With the rack's scheduling group at nice -10 on the same busy machine there was
none in 10 minutes.

The limit was found with 1,000 nodes. On 32 idle cores, 100 times the lookups caused no false fence
in six runs. With ten times the starts and ten times the lookups on 11.5 cores there were 4, and none
on 19 cores. On about 2 cores there were hundreds. A 500 µs time slice for the index threads was
meant to bring a preempted one back sooner. In one pair of runs it showed no gain and a worse p99
(191 against 106 ms at ten times the lookups), and was not kept.

## The peer

`--memcpy-peer` repeats each start 250 ms later on the same node, from huge pages of the same kind
as the pool's. A second pass of the whole workload would keep the load exactly equal, but takes twice
as long and meets other noise. The price is twice the load of starts, so the flag is off by default
and off in the scenarios with more starts.

## Clean-up

The pool is unlinked, or its file system lazily unmounted, as soon as it is open, and nodes reach it
through `/proc/self/fd`. Nodes have a parent-death signal. So SIGKILL leaves one small directory and
no memory, mount or process. The pool is populated before the clock starts, since real pool memory
needs no first touch.

## Reading as a container does

Replay read through `PageReader`, with read-ahead threads and a buffer for small reads. No container uses
either, so it now issues the page lookups of a mount itself. A miss becomes one range request, which continues into
the next extent while the reader can lock that.

Medians of three alternating runs on an idle 32-core machine. The old side is version 0.1.0, so the heap differs too.

| Scenario | Old | New |
|---|---|---|
| `cold_stream`, p50 | 320 ms | 315 ms |
| `small_reads`, warm p50 | 97 ms | 103 ms |
| `scan`, warm starts and their p50 | 129, 61 ms | 129, 56 ms |
| `skewed_popularity`, fetch ratio and cold p50 | 1.08, 1,519 ms | 1.10, 1,666 ms |

I expected the loss of the buffer to cost `small_reads` more than 6%. The read-ahead threads gained nothing over
one streamed request.

## A crash after violations

With the mutant `skip_flush_barrier`, 4 of 46 replays on a busy machine ended with a node's segmentation fault and no report.
The core showed the mutant's late write-back hitting a sealed page. That normally detaches the port, but a seal changes the page
tables before the permission word. A correct build has no dirty line there. A replay that has found violations now reports them
even if it cannot finish: all 160 further runs did, and 12 of them ended early.
