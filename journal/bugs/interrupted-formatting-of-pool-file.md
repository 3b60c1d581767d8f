# An interrupted first start left an unusable pool file

**Found by** the test of the operator's tools.

**Symptom.** After a signal during the first `up`, every later `up` failed with "has a zeroed header". The error for a half-started rack also
advised a plain `down`, which deletes a kept pool.

**Cause.** The file was formatted under its final name.

**Fix.** `create_pool_file` formats an `O_TMPFILE`, synchronises it and links it into place. A temporary name was rejected, because a kill
would leave gigabytes that no command knows of. `up` now continues in a directory where no process was started, and otherwise advises
`down --keep-pool`.

**Remains.** A file system without `O_TMPFILE`, such as NFS, is formatted in place as before.

**Test.** `test_rack_directory.py`: `test_up_that_was_killed_while_formatting_can_be_repeated`.

**Cost.** The index is written to the disk at the creation, instead of at the first attach.
