# One put on a full tmpfs fenced idle nodes

**Found by** the test of the core, a model-run test.

**Symptom.** The tmpfs of a sparse pool file was full. One node's put fenced that node, as documented, and then also an idle node, which lost its lock.

**Cause.** On tmpfs, even a load allocates a page. The rollback and the cleaner search a fenced node's segments beyond its last store, so
they got `SIGBUS`. The cleaner's copies need new pages too.

**Fix.** Both first ask the fabric to allocate the range, with `MADV_POPULATE_READ`, which reports a failure instead of raising a signal. After a
failure the rollback scans the index, which is always allocated, and the cleaner tries again after a lease.

**Test.** `test_put_on_full_tmpfs_does_not_fence_an_idle_lock_holder`.

**Limit.** It covers the `file` back end on tmpfs, from Linux 5.14. On another full file system, a cleaner's copies can still fence its node.

**Cost.** Up to three system calls for each searched range and each batch of copies. While the tmpfs is full, a segment with unallocated pages is not cleaned.
