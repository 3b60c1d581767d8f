# One lost write of an image record broke containers at the node's next restart

**Found by** the model-run test of images.

**Symptom.** A record's write-back failed once, the kernel reclaimed its page, and the node restarted. On XFS the image's running
container got `EIO`. On ext4 the node did not start.

**Cause.** `Catalog::sync_records` repeated the failed `fsync`, which then succeeds without writing. `load_records` failed as a whole
for one unreadable file.

**Fix.** After a failed `fsync` the node logs it and writes a new file from memory. A start ignores an unreadable record, as it does a
damaged one, but keeps the file.

**Tests.** `tests/system/test_record_disk_failures.py`.

**Cost.** One rewrite a second while the disk fails. A transient read error at a start now ends that image's mounts instead of the start.
