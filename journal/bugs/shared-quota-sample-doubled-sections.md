# Shared quota samples got a slow node fenced

**Found by** the test of the core's fixes, a model-run test.

**Symptom.** With a link delay of 45 ms, 4 threads that put inside read sections for a tenant at its byte quota got their node fenced.
Before [the samples were shared](quota-samples-fenced-node.md), their longest section took 600 ms.

**Cause.** Only one shared sample was loaded at a time. A thread waited for the remainder of the running load and then for a whole new one,
which nearly doubled its section.

**Fix.** Loads may overlap if they start at least `renew_deadline / 16` apart. A thread therefore waits for at most that interval and one
load, and the number of concurrent loads still does not depend on the number of threads. The longest section was then 659 ms, against
626 ms with one thread (one run each).

**Test.** `test_puts_in_sections_at_the_byte_quota_do_not_fence_a_slow_node`.

**Cost.** A node whose samples take longer than that interval loads more of them.
