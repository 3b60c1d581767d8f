# The private cache

## Problem

Every object and page passes through a software cache, in benchmarks too. It sits on the path of
200M lookups/s and of page reads that are compared with `memcpy`, it is shared by up to 128 threads,
and over TCP or in the simulator a fill can block for milliseconds or switch fibers.

## Design

**Direct-mapped, with a tag per line and a lock per 4 KiB.** A small object takes one lock and a page
one per 4 KiB. Associativity was not built: uniform lookups miss anyway, and hot objects are few.
A hit takes no lock (the lock word is a sequence number), so 128 threads on one hot key write
nothing shared.

**Two paths over one storage.** The first sketch had one path that held the group lock across the
link call. It is the fastest on the mapped file and unusable elsewhere: a stalled link would leave
127 threads spinning, and a batch would need many locks at once. So:

- `DirectCache` (mapped file, fast mode, no fault): fill and copy out in one pass under the lock,
  with the widest vector registers that the processor has.
- `LinkCache` (everything else): plan under the lock, make one round trip without it, install under
  it. A per-group generation, raised by each store and invalidation, discards a fill that was
  overtaken. A line whose write-back is in flight is pinned, so the link reads it in place, and a
  second flusher waits for it instead of returning early.

A fault switches a running node from one path to the other, so a contract test toggles a delay
under eight threads that check every load against a model.

**Barriers without thread-local storage.** Pending flushes are one list per node, tagged by thread.
An entry stays listed until it is complete. Removing it first would let a second barrier return while
the write-back is still in flight.

**Detachment is checked after each direct access too.** Revocation replaces the mapping with zero
pages, and zero is a plausible value ("empty slot"). The second check turns it into all-ones. It is a
load from a line that never changes.

## Measurements

`cache_microbenchmark`, 2 GiB of huge pages, random offsets, `invalidate_first`, 1 MiB cache, one node
per thread; 32-core AMD EPYC virtual machine, one run of 0.2 s each while it was otherwise idle.

| Load | `memcpy` | Fast | Adversarial |
|---|---|---|---|
| 128 bytes, batches of 16, 1 thread | 21.2M/s | 13.5M/s | 5.0M/s |
| The same, 32 threads | 775M/s | 522M/s | 167M/s |
| 512 bytes, 32 threads | 339M/s | 269M/s | 122M/s |
| 64 KiB, 1 thread | 14.2 GiB/s | 13.7 GiB/s | 5.6 GiB/s |
| 64 KiB, 32 threads | 227 GiB/s | 198 GiB/s | 154 GiB/s |
| 1 MiB, 32 threads | 214 GiB/s | 218 GiB/s | 156 GiB/s |

The cache adds about 20 ns to a small object and 0 to 13% to a page.

## Wrong guesses

- I expected page reads to need a separate streaming way, because a 1 MiB cache plus the output
  overflows the host's 1 MiB second-level cache. They did not: memory bandwidth is the limit either
  way.
- I expected a first pass that prefetches each load's tags and slot lines to help batches. Three
  alternating runs of 128-byte loads on one thread gave 18.2, 18.6 and 18.4M/s without it and 15.0,
  14.4 and 21.6M/s with it, on a machine that was getting busy. No gain was visible, so it was dropped.
