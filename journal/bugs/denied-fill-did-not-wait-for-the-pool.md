# A denied fill failed reads of pooled pages while the pool was unreachable

**Found by** the model-run test of clients.

**Symptom.** A password was revoked during a fill, and the node then lost its link to the pool for 8 s. A read of a page of the start pack got `EIO`.

**Cause.** An unreachable pool answers each lookup with a miss, and the fill took that miss and the registry's denial for final. A node that had restarted without
the pool also kept the denial of an attempt that could not find the index in the pool.

**Fix.** A denial ends a read only if the node was attached throughout its lookups, and otherwise the read waits until `images.retry_timeout`. A read repeats an
attempt that lacked the pool and the index.

**Tests.** Both of `DeniedFillTest` fail without the fix.
