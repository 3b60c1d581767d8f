# Many sessions exceeded the byte quota

**Found by** the test of the core, a model-run test.

**Symptom.** A node with 1,000 sessions saved 124 MB for a tenant whose quota, with its tolerance, was 88 MB.

**Cause.** A session reserved 1/64 of a segment from its node's budget, and kept the remainder across samples. Each sample renewed the
budget, so the node held the budget plus all remainders.

**Fix.** A reservation is valid only until the next sample. A session's reservations start at the size of its write and double, so that
many sessions with small writes do not cause a sample for every 64 of them.

**Test.** `test_many_sessions_stay_within_the_byte_quota`.

**Cost.** One more load of a shared word for each write, and a few more updates of the node's budget for each session and sample. It was not timed.
