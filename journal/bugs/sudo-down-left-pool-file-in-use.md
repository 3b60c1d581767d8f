# `sudo down` left a user's pool file marked as in use

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** After the last writer of a non-root user's `pool.file` was killed, root's `down` or `leave` exited with 0.
After a reboot, `up` refused the file.

**Cause.** Each user id has its own volatile witnesses. Root found none, so it took the file for refused and skipped it.

**Fix.** Root writes back and marks the file with the ids of its writer: the user who started the pool process, or else
the file's owner.

**Tests.** `test_kept_pool.py`: `test_root_synchronises_the_pool_file_of_a_users_crashed_rack`.

**Cost.** A few system calls for each stop.
