# A batch saw part of an atomic publish whose keys expire together

**Found by** the test of the core, a model-run test. By its code, 0.3.0 has the case of `get_batch` too.

**Symptom.** `get_batch` and `get_snapshot` returned three of the four keys of one `put_atomic` with one expiry time, dozens of times in 6 s.

**Cause.** Whoever finds an expired value erases that one key. A batch judged its repeated passes by the time of its first, and a snapshot kept values for
250 ms after their expiry. Both could thus miss the erased key and keep the others.

**Fix.** A batch that has found an atomic version and an absent key checks the time again after its last pass. A snapshot requests the time between its
last two passes if a value may be due: no key of a valid pass is erased after that request. Both then erase and hide what had expired, and repeat if a
write has replaced one of those values, since it may have renewed it.

| Option | Verdict |
|---|---|
| A request before every pass | One more round trip for each `MGET` of a cache |
| A time from after a snapshot's last pass | It hides values that had not expired at the snapshot's instant |
| Check the time again in every batch | Refills of a large cache could make a batch without atomic versions repeat until its timeout |

**Cost.** One request, and two lookups and an erase for each value, only while values of the call are expiring.

**Tests.** `OrderTest.BatchSeesAllOrNoneOfAnExpiringPublish` and `OrderTest.SnapshotSeesAllOrNoneOfAnExpiringPublish`. Both fail without the fix.
