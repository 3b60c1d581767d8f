# A write of a colliding key makes a damaged key absent (open)

**Found by** the review of the journal.

**Symptom.** An object's header is destroyed. A put or erase of an absent key with the same bucket and fingerprint removes that object, and the damaged key
then reads as absent instead of `corrupt`. With an `index_capacity` of 2^20, one key in 9 billion collides.

**Cause.** Only the slot still identifies the object, and it has 16 bits of the key.

**Why no fix is exact.** Take two pools that differ only in whose header and key were destroyed: that of the written key, or that of a colliding one. Their
bytes are equal, so every later call acts alike in both. In the first, the write must repair the pool: scans, exports and `check` succeed again. In the
second, they must keep failing. So one of the two promises fails, and the first case is billions of times as likely.

| Option | Verdict |
|---|---|
| Keep the damaged slot, marked with a hash of the written key | `get` is then right for both keys, but a scan still omits the damaged one. Each repair leaks a slot, and 0.2.0 nodes take the word for damage to its whole bucket |
| Find the surviving key behind a destroyed header by trying all sizes | Up to 260,000 candidates are tested against 16 bits and a bucket. In a small index that often names a key that never existed, and the real one can then never be repaired. The audit also discards those bytes |
| More bits of the key outside the segment | Doubles the index, needs a new format, and only lowers the probability |

These were judged on paper. The simulator therefore still gives each key its own fingerprint in seeds with damage.

**Test.** `test_damaged_key_stays_corrupt_after_put_of_colliding_key` is expected to fail.
