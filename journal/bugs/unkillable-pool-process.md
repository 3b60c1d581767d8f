# A pool process that could not exit stopped the rack

**Found by** the review of the journal, a model-run test of 0.2.0.

**Symptom.** The watchdog killed a hung native pool process, but a thread stayed in the kernel. No standby took over.

**Cause.** A claim ends when the server's file lock is free, and the kernel frees it only at the exit.

**Fix.** After SIGKILL and a global `membarrier`, no thread of the process runs another user instruction, so it has made its last
store. The watchdog then duplicates the locked description with `pidfd_getfd`, and unlocks it. Standbys of any version see
that as a death. Holding a duplicate in advance would let a paused watchdog keep a dead server's lock.

**Limits.** The watchdog needs permission to trace its parent, and a kernel without `nohz_full`. It cannot free the lock of
process 1, of a process that hangs later in its exit, or before Linux 6.9 of one whose main thread has exited. A dead serving host
without a fence agent cannot be told from a paused one, whose stores would resume, so no timeout can replace it.

**Test.** `test_standby_replaces_pool_process_that_cannot_be_killed`.

**Cost.** None while the pool process is healthy.
