# A put on a full tmpfs stops a TCP or native rack

This bug is open.

**Found by** the test of the core's histories, a model-run test.

**Symptom.** The tmpfs of a sparse pool file was full. After one node's put, an idle node lost its lock, and gets of an intact value exited with 6 or 4,
also after space was freed. On `native`, the ninth put of 500 kB had that effect.

**Cause.** [The earlier fix](full-tmpfs-fenced-idle-nodes.md) covers only `file`. The TCP pool process makes every node's stores, so one `SIGBUS` ends its mapping
for all. On `native`, the likely cause, by the code, is that a host flushes the unsealed part of a fenced node's segments, which also allocates pages.

**Attempt.** With `try_allocate_range` in the native link, the rack still stopped in 3 of 3 runs, so that change was dropped. Nothing was tried for TCP.

**Test.** `test_put_on_full_tmpfs_does_not_stop_the_pool_process`, which is expected to fail.
