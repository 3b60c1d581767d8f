# A pool file on a read-only file system could not be exported

**Found by** the model-run test of the operator's tools.

**Symptom.** After an error, ext4 made the file system of a `pool.file` read-only. The running node still confirmed puts, but `export`, the documented
rescue, exited with 1. For a TCP pool, `status` had no warning and `check` succeeded.

**Cause.** A command joins the pool, for which it opens the file for writing.

**Fix.** If the join fails and the file system is read-only, `export` opens the file for reading and scans it without an executor, so it also works
once the rack's processes have died. No read section protects that scan. It repeats a step that finds damage, and compares the transaction descriptors
before and after. If an atomic publish has run meanwhile, it writes the export, says so, and exits with 6. `status`, `check` and every failed open
name the cause and the rescue.

| Rejected option | Reason |
|---|---|
| Receive the descriptor from the executor | The locks that identify a process belong to the description, and the executor may be dead |
| Copy the file, restore the copy and export that | It needs space for the whole pool, and the copy is torn for as long as it takes |

**Cost.** That export has one thread, and does not look its keys up again.

**Tests.** `test_read_only_pool_file.py`.
