# A batch saw part of an atomic publish whose keys expire together

**Found by** the test of the core, a model-run test. By its code, 0.3.0 has the case of `get_batch` too.

**Symptom.** `get_batch` and `get_snapshot` returned three of the four keys of one `put_atomic` with one expiry time, dozens of times in 6 s.

**Cause.** Whoever finds an expired value erases that one key. A batch judged its repeated passes by the time of its first, and a snapshot kept values for
250 ms after their expiry. Both could thus miss the erased key and keep the others.

**Fix.** A batch that misses a key repeats if one of its atomic versions has expired by the end of its pass, and after two such repetitions takes a snapshot.
A snapshot requests the time between its last two passes if a value may be due: no key of a valid pass is erased after that request. It then
[erases](snapshot-hid-a-renewed-value.md) and hides what had expired.

| Option | Verdict |
|---|---|
| A request before every pass | One more round trip for each `MGET` of a cache |
| A time from after a snapshot's last pass | It hides values that had not expired at the snapshot's instant |
| Hide a batch's expired values if a second lookup misses their keys | Built, and broken by the review of the fixes, a model-run test. An atomic publish may have erased the key in time, so 11 batches in 8 s saw half of that. And refills of plain values made a batch of 5,000 keys repeat for 12 s |
| Check the time again in every batch | Refills of a large cache could make a batch without atomic versions repeat until its timeout |

**Cost.** One request for a snapshot, and further passes for a batch, only while values of the call are expiring. A large batch of atomic versions that keep
expiring can wait as a snapshot does.

**Tests.** `OrderTest.BatchSeesAllOrNoneOfAnExpiringPublish` and `OrderTest.SnapshotSeesAllOrNoneOfAnExpiringPublish`. Both fail without the fix.
The review's two loads pass now, but have no test: `OrderTest.BatchSeesAllOrNoneOfAnEraseBeforeAnExpiry` did not reach the race of the rejected option in 100 seeds.
