# A batch applied two writes of one key in reverse order

**Found by** the test of the core, a model-run test. The large key filter of reservations caused it, after 0.3.0.

**Symptom.** Beside `get_snapshot` calls of the same tenant, `put_batch` saved 142 and then 143 under one key, and the key kept 142. That took 42,000
batches on loopback TCP without a fault, and about a second with round trips of 15 ms.

**Cause.** The first attempt skipped a write whose key was reserved, and relied on the same answer for the key's later writes. But the filter's words are
loaded again whenever the reservation changes, also between two writes of that loop. The later write then committed at once, and the earlier one after it.

**Fix.** A skipped write blocks the later writes of its key. The two other users of the filter stop at the first reserved write.

**Test.** `OrderTest.BatchAppliesWritesOfOneKeyInOrderWhileReservationsChange`, with the mutant `pass_reserved_write`. Three scenarios with real
reservations did not reach the race in 100 seeds, so the test changes the reservation word and the filter's check directly. The original load had 11
violations in 20 s before the fix, and none after it.
