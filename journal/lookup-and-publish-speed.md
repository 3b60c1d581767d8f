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

## What is left

- Under Zipf the peer's hot entries sit in the processor's cache and cost it about 20 ns, while ours
  cost the same 700 instructions as cold ones. That is why the batched Zipf ratio is about 2, not 3.
  Skipping the checksum on a stamped hit would close part of it, but the target is with checksums on.
- A publish has three serial misses: the buckets, the old object (to compare its key) and the new
  block. The peer has the first two. Twice its rate would need a batched publish.
