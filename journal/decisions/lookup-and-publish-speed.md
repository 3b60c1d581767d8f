# Lookup and publish speed

All figures: 32 vCPUs of an AMD EPYC (Zen 5) virtual machine, 32 node processes against 32 threads
of `cds_lfht` (QSBR), 16M keys, 64-byte values, 2M updates/s, three alternating runs, in M/s.

## Roofline

One thread, huge pages in the guest, measured with a small loop:

| Access | 256 MB | 2 GB |
|---|---|---|
| Dependent load | 272 ns | 439 ns |
| Prefetched, one line | 9 ns | 24 ns |
| Prefetched, two lines of one page | 10 ns | 27 ns |
| Prefetched, two pages | 12 ns | 27 ns |

Nested paging makes a miss three to four times as slow as on bare metal. A single lookup needs two
dependent misses (buckets, object), so at most about 45 to 60M/s on 32 threads for uniform keys,
for any design. A batch is bounded by about 35 ns of memory time a lookup, far below its
instruction time: about 700 instructions, most of them for the checksum, the key comparison and the
simulated cache, which the peer does not have.

**Wrong guess.** Translation misses looked like the batch's bottleneck, and the plan was to put both
buckets in one 4 KiB page, at the price of a 20% larger index. The table shows that a second page
costs 1 ns more than a second line. Dropped before it was built.

## Steps

| Version | Single uniform | Single Zipf | Batch uniform | Batch Zipf | Publish |
|---|---|---|---|---|---|
| First | 42.1, 45.0, 45.4 | 54.2, 56.2, 56.3 | 98, 105, 106 | 111, 112, 116 | 19.1, 20.0, 20.2 |
| After the changes below | 54.0, 55.1, 55.2 | 70.0, 70.1, 71.2 | 128, 149, 156 | 134, 148, 163 | 27.7, 28.3, 30.5 |
| `cds_lfht`, same runs | 47.6, 49.3, 56.6 | 66.9, 70.3, 76.2 | 49, 51, 60 | 73, 74, 84 | 18.1, 19.9, 20.3 |

The changes were timed together on the quiet machine. Their separate shares come from profiles:

| Change | Share of the profile that it addressed |
|---|---|
| Three pipelined stages, 8 lookups apart, instead of three passes | 40% of a batch was spent stalled on prefetch instructions |
| A small-load path in the cache, and prefetching the cache's own lines and tags | 11% was the group lock draining stores that missed |
| Constructing `Probe` and `Candidate` in place | 12% and 5% were store-forwarding stalls on struct copies; GCC copied a 13-byte struct with an overlapping load |
| A path for single lookups without scratch vectors | 44 to 55M/s on 8 nodes with 1,000 keys, on a busy machine |
| A slab in one line with a bitmap, and prefetch passes in allocation, hints and release | 36% of a publish was cache misses on private heap metadata |

Batches of 128 are no faster than batches of 32.

## What was left against liburcu

- Under Zipf the peer's hot entries sit in the processor's cache and cost it about 20 ns, while ours
  cost the same 700 instructions as cold ones. That is why the batched Zipf ratio is about 2, not 3.
  Skipping the checksum on a stamped hit would close part of it, but the target is with checksums on.
- A publish has three serial misses: the buckets, the old object (to compare its key) and the new
  block. The peer has the first two. Twice its rate would need a batched publish.

## Against Boost's concurrent_flat_map

liburcu was too easy a peer, and its "batch" was a plain loop. Boost 1.91 with bulk visits was 2 to 2.7
times as fast on four threads of a busy machine. The explanation above, that the checksum is the cost,
was wrong: it is 55 instructions.

### Lines of one lookup

| Line | Count | Comes from |
|---|---|---|
| Buckets | 2, now 1.3 in a batch | Memory, each with a page walk |
| Object of 110 bytes | 2 | Memory, one page walk, after the bucket |
| Stamp | 1 | Second-level cache |
| The simulated cache's lock and tags | 2 | Second-level cache, and one atomic of 7.5 ns |
| The simulated cache's lines | 2, written | Second- or third-level cache |

Boost touches a group's metadata, its lock and two lines of the element. It computes all those addresses
from the hash, so its misses overlap. Ours cannot: copy-and-publish puts the object's address in the slot.

### Roofline

A loop with the same misses, in 256 MB of buckets and 2 GB of objects, and additions in place of the work.
One thread on a busy machine, the best of five, in ns a lookup:

| Pattern | One bucket | Two buckets |
|---|---|---|
| Single lookup, no work | 672 | 692 |
| Batch of 32, no work | 34 | 45 |
| 300 instructions, prefetches in loops of their own | 60 | 67 |
| 300 instructions, each prefetch beside its key's work | 102 | 106 |
| 600 instructions, in loops of their own | | 108 |
| 600 instructions, beside the work | | 192 |

**The pipelining above was a mistake.** The figures fit a prefetch that does not retire until its address is
translated: spread over the work, only two or three are in the reorder buffer at a time. Memory time and
instruction time add up either way, so both must shrink.

The pool has huge pages when root creates it, as here. The host of this virtual machine still makes each
new page cost a walk.

### Steps

Instructions are callgrind's count for a batched lookup, with 75 of the benchmark's own.

| Change | Instructions | Effect by itself |
|---|---|---|
| Before | 960 | |
| Each step takes the whole batch, and the port prefetches in a loop of its own | | 4.0 to 5.1M/s a thread, one run on a busy machine. A fifth of the time then went to the cache's lock, which waited for stores that missed |
| A second loop prefetches the cache's own lines and tags | 860 | 5.1 to 6.2M/s in the same run. Both steps on an idle 32-core machine: uniform 153, 153, 154 to 165, 170, 176M/s, and Zipf 148, 153, 155 to 190, 193, 213M/s |
| Second buckets only for the 30% of keys that need them, a stamp computed once, no loops for two lines | 720 | See the result below |

The core no longer prefetches an object before the port invalidates it, which real hardware would have
lost. The remaining prefetches are inside the simulated port, and say nothing about real hardware. Deferring
second buckets applies only where a round trip is free. What carries over is the instruction count.

Tried and dropped:

| Option | Result |
|---|---|
| Non-temporal prefetches of pool lines | 160, 163, 174 against 165, 170, 176M/s |
| Compiling everything for x86-64-v3 | 161, 165, 175M/s in the same runs |
| Inserts prefer the first bucket while it has under 3, 4 or 5 keys | By a fluid model, 79%, 85% or 91% of keys would be in it instead of 70%. But a full index of a billion keys would expect 0.3, 8 or 700 refusals instead of 0.04 |
| Not installing a missed line in the simulated cache | Not built. It would save the lock and two lines, by making the cache less able to hold a stale line |

### Publishes

`put_batch` shares the allocation, the flush, both loads, the burst of atomics and the garbage report among
its keys, and a single put is the same code. A key took 2,500 instructions in a batch and 4,100 alone, with
the cleaner's later visit. Building the probe, the header and the load in place, executing atomics without
the device's general checks, and a vector comparison in the cleaner together brought the batch to 2,130.

### Result

`bench/index/benchmark.py --steps peer` on an idle 32-core machine: three alternating runs, in M/s. The first
column is from an earlier set of three, before these changes and with the slab heap.

| Load | Before | RackPool | Boost | Ratio | libcuckoo, median | liburcu, median |
|---|---|---|---|---|---|---|
| Single lookups, uniform | 55 | 55, 56, 56 | 94, 98, 98 | 0.57 | 86 | 55 |
| Single lookups, Zipf | 69 | 70, 70, 72 | 124, 127, 132 | 0.55 | 12 | 78 |
| Batched lookups, uniform | 153 | 197, 200, 203 | 218, 221, 236 | 0.91 | 100 | 63 |
| Batched lookups, Zipf | 153 | 225, 233, 238 | 112, 113, 119 | 2.05 | 12 | 87 |
| Single publishes, uniform | 25 | 40, 41, 41 | 90, 91, 92 | 0.45 | 75 | 22 |
| Batched publishes, uniform | | 49, 50, 50 | 222, 227, 244 | 0.22 | 73 | 24 |
| Single publishes, Zipf | | 36, 37, 37 | 34, 35, 35 | 1.07 | 13 | 23 |
| Batched publishes, Zipf | | 46, 48, 49 | 32, 33, 33 | 1.48 | 13 | 22 |

The batches of libcuckoo and liburcu are plain loops. Boost's readers take a lock, which is why it loses under Zipf.

A single lookup takes 570 ns, about its two dependent misses, and did not improve. Batched publishes gain
little over single ones with all cores busy, although they are three times as fast on four threads. Phases of 0.4
s instead of 0.7 s gave 68M/s, so the cleaning that follows is the suspect. That was not profiled.

The C interface against Boost, as ratios from one run of 0.4 s each:

| Keys | Key, value bytes | Single | Batch | Absent, single | Absent, batch | Put | Batch of puts |
|---|---|---|---|---|---|---|---|
| 16M | 8, 8 | 0.48 | 0.67 | 0.34 | 0.28 | 0.41 | 0.20 |
| 16M | 8, 64 | 0.57 | 0.89 | 0.33 | 0.28 | 0.46 | 0.29 |
| 4M | 8, 512 | 0.48 | 0.67 | 0.18 | 0.26 | 0.38 | 0.32 |
| 0.5M | 8, 4,096 | 0.73 | 0.81 | 0.25 | 0.29 | 0.51 | 0.53 |
| 16M | 40, 64 | 0.53 | 0.71 | 0.32 | 0.33 | 0.42 | 0.24 |
| 8M | 200, 64 | 0.60 | 0.86 | 0.26 | 0.41 | 0.41 | 0.25 |
| 100M | 8, 64 | 0.49 | 0.93 | 0.57 | 0.55 | 0.44 | 0.47 |

Values of 4 KiB were the worst hits at first, at 0.34 and 0.40 on a busy machine, because only their first KiB was
prefetched. Absent keys are now the worst: Boost decides from about 2 bytes of metadata a key, which nearly fit the
third-level cache, and our buckets have 16.

### What did not move

- **Ten times Tundra's lookups:** 104M of 196M/s in one run, as before. Tundra's own load takes 11.0 cores
  instead of 13.5. Its values have 32 to 400 bytes, and in a profile of four nodes the simulated cache's fill took
  27% of the time and the rest of the lookup 29%. Mispredicted loop lengths looked likely, but prefetch loops of
  fixed length gained nothing in three alternating runs, and were dropped.
- **Share of the peak at 32 x 128 threads,** with 750 ns a round trip, one run: 62% for Zipf lookups, 47% for one
  key published, 74% for one lock. They were 77%, 64% and 46%. The latency profile spins through each round trip, so
  32 threads already fill the 32 cores and more can only add cost. The clock loop took 43% and 31% of the first two
  profiles, and thread switches 6% and 11%; the lock leaves the machine 86% idle. Why the first two fell is unknown.

## The cores of Tundra's load

Container starts run beside this load, so its processor time adds to their queueing. `containers_index_load` is the
load alone: 20M batched lookups and 2M single puts a second, Zipf 0.99, values of 32 to 400 bytes, all checked.

Each gain by itself: the five builds ran at the same time on a busy Zen 5, each with two nodes and a tenth of the load.
The figure is the process's time for one lookup and its tenth of a put, as the median and range of six runs.

| Build | Change | ns |
|---|---|---|
| Before | | 359 (351 to 394) |
| `b67a2fb` | `memcpy` instead of a range copy that GCC ended with single bytes | 354 (326 to 377), within the noise |
| `c546528` | Both buckets at once, which undoes the deferral above, and a prefetch of the stamp | 330 (317 to 363) |
| `3d214b1` | A load before the first store to a page, since its fault maps 16 pages; exclusive prefetches; no branch on a size in a prefetch loop | 302 (282 to 326) |
| `f94113b` | XXH3 of 129 to 1,024 bytes with masked AVX-512, and whole-word stores of the header | 295 (285 to 321), within the noise |

Together, in three alternating runs on 32 idle cores: 7.6, 8.3, 8.8 cores before, and 6.9, 7.6, 7.8 after. Another
machine, a Zen 3, gave the stored 6.8, 6.9, 6.9. `rackpool replay`, where the 13.5 cores were measured, also copies 11.1
starts a second and has a failing node. It takes 9.9, 10.6, 10.8 cores on the first of these machines.

What is left has no single cause. In a profile of eight nodes:

| Part | Share |
|---|---|
| Loading objects through the simulated cache; a third of it is the stall at the first prefetch, and an eighth the lock | 30% |
| The lookup's own code, with the checksums of up to 128 bytes | 15% |
| The benchmark's choice of keys and check of values | 12% |
| Loading buckets | 8% |
| Longer checksums | 8% |
| Cleaner, sealer and lease threads | 10% |
| Puts, and the kernel's switches between threads | the rest |

### Checks of those four commits

| Risk | Check | Result |
|---|---|---|
| Checksums differ from those in stored pools | 420,200 inputs of 0 to 2,100 bytes against libxxhash, next to an unmapped page on either side, with patterns that maximise carries. Also the tests of released pools | Equal |
| Sanitizers | Those inputs under GCC's and Clang's address and undefined-behaviour sanitizers, and Clang's thread sanitizer | No report |
| No AVX-512 | Those inputs on QEMU's `qemu64`, `Nehalem` and `Haswell`, and the stored results, which come from a Zen 3 | Equal |
| The simulated cache hides a missing invalidation | Every mutant of both simulators, and those of the real processes. The new prefetches and the load of each page fill no simulated line | All caught |

## 128 threads on each core

**Wrong guess.** The fall at 32 x 128 threads was blamed on the 32 cores above. In a trace of thread switches under Zipf
lookups, nine in ten came from the simulated cache's `SequenceLock`. When its holder was preempted, the node's
other threads reached the same lock, and each woke every 20 µs to poll it.

Processor time of one operation in µs, with 4 x 128 threads on four busy cores, in three alternating runs. With one
thread on each node, a lookup takes 2.7 and a publish 4.8 to 5.5.

| Option | Zipf lookup | Publish of one key |
|---|---|---|
| Polling | 3.4, 3.6, 3.8 | 10.2, 11.3, 14.8 |
| A futex with a timeout of 1 ms | 3.3, 3.5, 3.5 | 7.6, 7.9, 8.3 |
| **5 ms** | 3.0, 3.2, 3.7 | 7.2, 7.9, 8.3 |
| 20 ms | 3.0, 3.1, 3.1 | 7.1, 7.5, 7.8 |
| 5 ms, and **hits take no lock** on the link path either | 2.9, 3.0, 3.5 | 7.7, 8.4, 8.5 |
| That, and **a write-back notifies only if its group has a waiter** | | 7.5, 7.7, 8.4, against 7.6, 8.1, 8.7 in the same runs |

The last two gains are within the noise. They stay because they remove writes to shared lines, and the first reuses
the direct path's code. The timeout is 5 ms, not 20, since a boosted read section notices its priority only then, and a
lease may last 100 ms. The futex is the sequence word, so that an unlock and a new lock before the sleep also end it.

Share of the rate at 32 x 1 threads, in three alternating runs on 32 idle cores:

| Load | Before | After | Target |
|---|---|---|---|
| Zipf lookups | 64%, 66%, 68% | 82%, 83%, 85% | Met |
| One key published | 52%, 52%, 54% | 70%, 71%, 72% | Missed |
| One lock | 74%, 75%, 78% | 73%, 75%, 76%, and 71% in the stored sweep | Missed |

- **One key published** still waits for preempted threads, which 4,096 cores would not have. Before the last change,
  about 30% of the switches were for a line whose write-back was preempted, 16% for a group's lock, 14% for the list of
  pending flushes, and 17% for the heap's mutexes. All but the last are parts of the simulated cache.
- **One lock** ends each phase of 0.7 s with 4,096 queued threads, each of which needs a wake-up while the lock is free.
  One run with a phase of 4 s kept 88%. The benchmark keeps its 0.7 s, so that its results stay comparable.

## What stays missed

From `bench/results/index.json`: 32 virtual cores of a Zen 3, medians of three runs that alternate with Boost 1.91. The
previous stored results were from a Zen 5, where uniform batches reached 0.93x and single lookups 0.46x, so the two sets
are not comparable.

The best rate of random lines on this machine was 920M/s: two buckets for each of 461M absent keys a second, among 100M
keys. The bounds below divide that rate by the lines of an operation. They are estimates, not the hardware's limit.

| Load | Measured | Target | Bottleneck |
|---|---|---|---|
| Batched lookups, uniform | 190M/s, 0.72x; 1.93x under Zipf | 1x | Memory: a node does 9.5M/s alone, and 5.9M/s among 32. Four lines bound it at 230M/s |
| Single lookups | 57M/s, 0.58x | 0.7x | Two dependent misses against Boost's one: 560 ns, inside the first roofline's 45 to 60M/s. liburcu has the same two, and does 56M/s |
| `put_batch`, uniform | 59M/s, 0.23x; 1.71x under Zipf | 0.8x | Twelve transfers bound it at 77M/s: three for the buckets, the old key, four for the new object, and four for the cleaner. The cleaner takes a quarter of the time |
| Ten times the lookups, beside the starts (`rackpool replay`, on another machine and not stored) | 108, 111, 111M of 196M/s; the starts' p99 is 1.7 times that at Tundra's load | All, 2 times | 31 of 32 cores are busy, at 280 ns a lookup with the starts included. The target allows 160 ns |
| Ten times the lookups and the updates, without starts | 79M of 200M/s | All | The same, with 7.9M single puts a second |

**Open.** `c546528` loads 4 lines a lookup instead of 3.3. That helps on a few cores, but may cost uniform batches on 32,
where memory is the limit: the deferring version did 200M/s in the first result against Boost, on an unrecorded processor.
The two were not timed alternately there.

The C interface against Boost:

| Keys | Key, value bytes | Single | Batch | Absent, single | Absent, batch | Put | Batch of puts |
|---|---|---|---|---|---|---|---|
| 16M | 8, 8 | 0.50 | 0.61 | 0.30 | 0.28 | 0.43 | 0.20 |
| 16M | 8, 64 | 0.57 | 0.68 | 0.28 | 0.29 | 0.50 | 0.23 |
| 4M | 8, 512 | 0.50 | 0.65 | 0.19 | 0.34 | 0.38 | 0.37 |
| 0.5M | 8, 4,096 | 0.87 | 0.87 | 0.32 | 0.37 | 0.52 | 0.48 |
| 16M | 40, 64 | 0.55 | 0.62 | 0.31 | 0.35 | 0.43 | 0.22 |
| 8M | 200, 64 | 0.58 | 0.80 | 0.28 | 0.52 | 0.39 | 0.26 |
| 100M | 8, 64 | 0.53 | 0.81 | 0.57 | 0.62 | 0.45 | 0.45 |
