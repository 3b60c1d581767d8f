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
