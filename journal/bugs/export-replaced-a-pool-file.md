# An export replaced a pool file

**Found by** the model-run test of the operator's tools.

**Symptom.** `export POOL_FILE` exited with 0, and every other tenant's values were lost.

**Cause.** The command recognised only exports among existing files.

**Fix.** It exits with 2 for a file or block device with a pool's header. The magic number alone is no test, since an export starts with the
same eight bytes.

**Test.** `test_export_refuses_to_replace_a_pool_file`.

**Cost.** None.
