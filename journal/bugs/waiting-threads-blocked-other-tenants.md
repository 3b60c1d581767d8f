# One tenant's waiting threads blocked every tenant's uncached reads

**Found by** the review of the journal.

**Symptom.** 8,600 threads of one tenant waited for its stalled registry. Another tenant's read of a file in the pool
then blocked until that registry answered.

**Cause.** The kernel sends no further read once 16,384 are unanswered. Dropping read-ahead keeps two requests for each
live thread, so enough threads reached that limit.

**Fix.** At 15,360 waiting reads, the tenant with the most loses its latest one, with `EIO`. A tenant's queues also
share 512 threads, and beyond that get one each, because a read that has a thread cannot be dropped. A fixed share for each tenant
would fail reads on a node that has room, and the kernel's limit cannot exceed 65,535.

**Tests.** `test_waiting_reads_of_many_threads_block_no_other_tenant` and `ReadExecutorTest`.

**Cost.** A tenant with over about 7,600 threads that wait for a registry at once can get `EIO` before the retry timeout.
