# The temporary file of scanned keys made an export fail

**Found by** the test of the fixes for backups. No release has it.

**How it showed.** On a file system of 1.3 times its size, 6 of 8 exports failed with `ENOSPC`.

**Cause.** The file was freed only if its own write failed, and the output usually failed first.

**Fix.** It is freed once less than 64 MiB are available.

**Cost.** Such an export warns that it can hold keys that were erased during its scan.

**Test.** `test_scanned_keys_take_no_space_that_the_export_needs`.
