# A write of a colliding key makes a damaged key absent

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

**Fix.** The second promise won: no write removes such a slot. A put of any key with its fingerprint takes a new slot, and an erase or
a conditional put of such a key fails with `corrupt` while the key has no intact slot. `rackpool repair` erases the damaged slots.

Before it inserts, the writer replaces the damaged reference with a destroyed slot. Otherwise a node that still caches the old object intact would
find that slot first, and return the superseded value. That case was found by reasoning, before any test.

**Cost.** Scans and exports fail until the repair, also after the key has been written again. The checkers of the simulator and of `torture` now accept
`corrupt` for an absent key that has had an exposed value.

**Tests.** `DestroyedHeaderTest`, `test_damaged_key_stays_corrupt_after_put_of_colliding_key`.
