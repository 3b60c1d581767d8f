# `sudo down` skipped a pool file in a supplementary group's directory

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** After the last writer of such a file was killed, root's `down` exited with 0. After a reboot, `up` refused
the file.

**Cause.** Root [switched to the user's ids](sudo-down-left-pool-file-in-use.md) without the supplementary groups, so it
could not open the file.

**Fix.** Root also takes the user's groups from the group database. Keeping `CAP_DAC_OVERRIDE` instead would let the
user redirect the writes of witnesses with symbolic links.

**Remains.** A group that only the user's processes have, as with `setpriv --groups`.

**Test.** `test_kept_pool.py`: `test_root_synchronises_a_pool_file_in_a_supplementary_groups_directory`.

**Cost.** Look-ups of the user's account and groups when root stops or starts another user's rack.
