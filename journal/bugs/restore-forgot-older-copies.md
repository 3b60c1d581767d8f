# `restore` made `FILE.progress` forget all older copies

**Found by** the second test of the operator's tools, a model-run test.

**Symptom.** After a `restore` and a reboot, a copy from before the `restore` was served with its old values.

**Cause.** A witness is named by the pool id. `restore` changes the id, and overwrote the only durable record.

**Fix.** `restore` appends the old record to `FILE.progress`, and a file with such a name is refused as stale. Older
releases read and write only the first record. Refusing every other id of the same lineage was rejected, since that
would also refuse a copy that was restored at another path and then moved here.

**Test.** `test_pool_witnesses.py::test_copy_from_before_a_restore_is_refused_after_a_reboot`.

**Cost.** 16 bytes for each `restore`. The pool that a restored file has displaced needs a `restore` to return to that path.
