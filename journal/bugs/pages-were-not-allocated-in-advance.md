# Pages were not allocated in advance

**Found by** the review of the journal, a model-run test of 0.2.0.

**Symptom.** A page fault in a read section can wait for a preempted process until the node is fenced, and fences it at once
on a full file system. Three cases left such faults to running nodes.

| Cause | Fix | Test |
|---|---|---|
| The segments of a new `--pool-file` were sparse | `up` and `pool` populate them on tmpfs, and reserve their blocks elsewhere | `test_new_pool_file_is_not_sparse`, `test_new_pool_file_takes_puts_on_a_full_tmpfs` |
| A failure to populate a pool in memory was ignored | The command fails, and removes the pool | `test_pool_in_memory_is_refused_if_it_cannot_be_populated` |
| Linux before 5.14 has no `MADV_POPULATE_READ` | A `futex` call loads a word of each page. A plain load would crash after `dlclose` | `PageFaultTest.JoinMapsTheCodeWithoutPopulateAdvice`, which imitates that kernel with seccomp |

Tests that need a sparse file now create it while its file system has too little space.

**Limits.** A file stays sparse if it would leave less than 16 MiB free, so that a pool can still exceed its file system. So
do existing files, and those of `create_pool`. On a disk, the kernel evicts pages and write-protects them at each write-back, so
page faults remain there.

**Cost.** A new pool file takes its whole space at once.
