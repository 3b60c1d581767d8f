# A torn copy was served at the original path

**Found by** the second test of the operator's tools, a model-run test.

**Symptom.** A stopped file was replaced by a copy that lacked 1 MiB of control words. `up` accepted it in the same boot.

**Cause.** The checksum is skipped for the original file, whose stray stores the nodes repair. The path alone identified it.

**Fix.** The volatile witness also records the device, the inode number and the time of creation. That missed `cp`, which writes into
the original inode. So the checksum is also verified if the file's `ctime` is later than `FILE.progress`, which each stop writes last.
A `chmod` or a stray store changes the `ctime` too, but that only causes a verification, which a reboot would cause anyway. A verification is recorded
for one inode and one `ctime`.

**Remains.** Without `FILE.progress`, which a pool on tmpfs never has, the original inode is still trusted in the same boot. Verifying those too would
take a pool in memory out of service after one stray store, which its nodes can repair.

**Test.** `test_pool_witnesses.py::test_torn_copy_at_the_original_path_is_refused`.

**Cost.** The first start after an upgrade, or after a change of the file's metadata, verifies the checksum.
