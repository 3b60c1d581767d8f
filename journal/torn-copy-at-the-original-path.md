# A torn copy was served at the original path

**Found by** the second test of the operator's tools, a model-run test.

**Symptom.** A stopped file was replaced by a copy that lacked 1 MiB of control words. `up` accepted it in the same boot.

**Cause.** The checksum is skipped for the original file, whose stray stores the nodes repair. The path alone identified it.

**Fix.** The volatile witness also records the device, the inode number and the time of creation. The time of the last
change was rejected, since a stray store changes it too.

**Remains.** A torn copy that is written into the original inode in the same boot is accepted if both its marks agree.

**Test.** `test_pool_witnesses.py::test_torn_copy_at_the_original_path_is_refused`.

**Cost.** The first start after an upgrade verifies the checksum, because older witnesses have no inode.
