# Threads bypassed the quotas during another thread's sample

**Found by** the history check, a model-run test.

**Symptom.** Short programs with four threads filled a tenant far beyond its quota: 965 MiB of 256 with puts inside read
sections, and up to 82,069 keys of 28,125 with plain puts.

**Cause.** Neither a write in a read section nor the key quota waits for another thread's sample. Both used the previous
sample meanwhile, and a new node has none. For bytes, a previous sample without tenants could also refuse a tenant below its quota.

**Fix.** A write in a section that finds another thread sampling is counted as pending, and then decided on a bounded sample of
its own, as a large write is. The key quota keeps `needs_sample_` set until its first sample is stored, so each early thread takes one.
A sample in `open_session` would have covered only a node's start, and would have delayed readers.

**Tests.** `NewNodeQuotaTest`.

**Cost.** One more sample for each write in a section that meets another thread's sample, and at most one for each thread's
first write. It was not timed.
