# A new pool deleted the witness of a pool whose disk was unmounted

**Found by** the second test of the operator's tools, a model-run test.

**Symptom.** While a stopped pool's disk was unmounted, another pool was created. An older snapshot of the disk was then served.

**Cause.** `remove_obsolete_witnesses` took a missing path for a deleted file.

**Fix.** The witness of a file on a disk is removed only if the nearest existing ancestor of its path is on the recorded device.

**Test.** `test_pool_witnesses.py::test_new_pool_removes_only_the_witnesses_of_deleted_files`.

**Cost.** A pool whose file system never returns keeps a few pages of `/dev/shm` until the reboot.
