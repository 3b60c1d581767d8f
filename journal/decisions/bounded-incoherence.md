# When a reader invalidates

## Problem

A cached line can outlive its block. If the block is reused for another tenant, a reader that
trusts the line returns that tenant's predecessor's bytes. Something must invalidate, and on real
hardware each invalidation turns a cache hit into a round trip.

## Options

1. **Invalidate on every read**, after loading the slot. Trivially safe. `Tuning::uses_stamps =
   false` selects it.
2. **Invalidate freed blocks at quiescence** (classic bounded incoherence): every node invalidates
   every freed block before it acknowledges the grace period, and readers never invalidate.
3. **Stamps**: invalidate on the first read, and trust the block for `K` epochs after it was last seen
   linked; reuse waits `K` epochs longer.

Option 2 is commit 3b80123. It needs a log of frees in the control region and a second grace period.

## Results

32 nodes on 32 vCPUs, 1M keys, 64-byte values, Zipf 0.99, 1M updates/s. Each cell is the range of three
runs in M lookups/s, single / batches of 32.

| Design | Fast cache | 750 ns a round trip | Adversarial cache | Wrong answers, adversarial |
|---|---|---|---|---|
| Every read | 87-101 / 196-228 | 8.5-8.8 / 73-77 | 37-42 / 92-104 | 0 |
| At quiescence | 77-91 / 165-203 | 6.8-7.2 / 50-61 | 20-24 / 55-64 | **227,750 to 259,832 a run** |
| Stamps, K = 0 | 83-99 / 188-208 | 8.5-9.0 / 73-80 | 39-45 / 92-106 | 0 |
| Stamps, K = 4 | 87-98 / 183-207 | 8.7-9.1 / 74-81 | 40-43 / 92-105 | 0 |
| Stamps, K = 64 | 95-103 / 189-216 | 8.5-9.0 / 71-81 | 41-43 / 91-102 | 0 |

- Invalidating at quiescence is both wrong and slowest. A speculative fill brings the old line back
  after its invalidation, and each free costs one invalidation on every node. (The wrong answers were
  reported as missing or corrupt keys, since keys and checksums are still compared.)
- **Wrong guess:** stamps were expected to save a third of a lookup at 750 ns. In this mix they save 2 to
  4%, and cost about 5% of a batch on the fast cache. Updates follow the same distribution as reads,
  and the rack updates each key more often than one node reads it, so nearly every read finds a new
  version.
- They pay where keys are read more often than they change: with no updates at 750 ns, two nodes on a
  busy machine read 100 keys at 0.98-1.01M/s against 0.65-0.72M/s, and 1M Zipf keys at 0.70-0.75M/s
  against 0.62-0.65M/s.
- That first figure began as 0.74-0.83M/s. The simulated cache is direct-mapped and segments are
  aligned, so the first objects of every node's segment evicted each other. The cache now rotates each
  cache-sized part of the pool.

Stamps stay, with K = 4: real hardware is closer to the second column than the first, and each
further epoch of K delays reuse by 4 ms, which is 35 MB at 2M frees/s of 4 KiB blocks.

## Details that took thought

- A stamp must be stored atomically with its range. The range (38 bits of line, 8 of class) leaves 18
  bits of epoch, which wrap after 17 minutes. The first idea was a 16-byte atomic, which is not
  available on every x86-64. The table is instead erased every 2^15 epochs, and a node that lags by
  2^16 epochs detaches itself, so no age is ambiguous and no clock is involved. The mutant
  `keep_wrapped_stamps` shows that the erasure is necessary.
- Objects above 5.5 KiB get no stamp. Invalidating a whole 1 MiB block to read 4 KiB of it would cost
  more than it saves, and streamed pages outsize the cache anyway.
- Storing the stamp through a selected pointer, to avoid an unpredictable branch, was a loss: the
  store with a late address took 5% of `read_candidates` by itself. The branch is back.
