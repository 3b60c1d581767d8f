# Many sessions exceeded the byte quota

**Found by** the test of the core, a model-run test.

**Symptom.** A node with 1,000 sessions saved 124 MB for a tenant whose quota, with its tolerance, was 88 MB.

**Cause.** A session reserved 1/64 of a segment from its node's budget, and kept the remainder across samples. Each sample renewed the
budget, so the node held the budget plus all remainders.

**Fix.** A reservation is valid only until the next sample. A session's reservations start at the size of its write and double, so that
many sessions with small writes do not cause a sample for every 64 of them.

**Test.** `test_many_sessions_stay_within_the_byte_quota`.

**Cost.** One more load of a shared word for each write, and a few more updates of the node's budget for each session and sample.
Overwrites through many sessions are 2 to 3.5 times slower. The test of the core's fixes, a model-run test, measured one thread that overwrites
30 KB values through its sessions in turn: 1 GiB pool, 2 MiB segments, a quota of 25%, 400 MB of other tenants' values, a busy machine.

| Puts per second, for each run | 1 session | 256 sessions |
|---|---|---|
| Before the fix | 62k, 45k, 40k | 36k, 46k, 37k |
| After the fix | 60k, 49k, 39k | 10k, 16k, 20k |
| After the fix, without a quota | 45k, 42k | 49k, 38k |

With the default segment size and 128 sessions there was no difference. By the code, an overwrite's credit stays in its session. Once the
sessions' reservations exceed the node's budget, they force a sample, which voids them, so the sessions reserve again.
