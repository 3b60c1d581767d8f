# A failed first start left its pool file

**Found by** the second test of the operator's tools.

**Symptom.** After a first `up --pool-file` failed, for example on a metrics port, the empty file stayed and fixed the pool's settings.

**Cause.** Nothing recorded that this command had created the file.

**Fix.** `RackChange` records it, and its rollback deletes the file under an exclusive lock. The file stays if any process has joined it
and is still attached.

**Test.** `test_rack_directory.py`: `test_failed_first_start_removes_the_pool_file_that_it_created`.

**Cost.** None.
