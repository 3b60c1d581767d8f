# `sudo down` hid the failed writes of a user's pool file

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** After the disk had failed writes, root's `down` of a non-root user's rack exited with 0, so the operator
had no reason to save the cached values before a reboot.

**Cause.** A write error is recorded among the volatile witnesses of one user id, and root read only its own.

**Fix.** Root [stops the file as its writer](sudo-down-left-pool-file-in-use.md). It also reads the record of the file's
owner, because `sudo restore` would otherwise not repeat the failed writes.

**Test.** `test_kept_pool.py`: `test_root_reports_and_repeats_the_failed_writes_of_a_users_pool_file`.

**Cost.** Two system calls for each of root's checks.
