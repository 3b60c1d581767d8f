# Quota samples in read sections got a healthy node fenced

**Found by** the test of the core, a model-run test.

**Symptom.** On five cores, 256 threads that put inside read sections for a tenant at its byte quota got their node fenced within 3 s.

**Cause.** Since [the quotas hold during another thread's sample](threads-bypassed-quotas.md), each such thread read the index for a sample
of its own. Together they needed more processor time than a section may last.

**Fix.** A thread in a section counts its write as pending, as before, and then uses the next sample that any such thread begins. Those samples
are bounded, and their loader is in a section too. With it, 1,000 threads on the same cores were not fenced.

**Test.** `test_puts_in_many_sections_at_the_byte_quota_do_not_fence_the_node`.

**Cost.** A write in a section can wait for the remainder of one more sample.
