# One lost write of an image record broke containers at the node's next restart

**Found by** the model-run test of images.

**Symptom.** A record's write-back failed once, the kernel reclaimed its page, and the node restarted. On XFS the image's running
container got `EIO`. On ext4 the node did not start.

**Cause.** `Catalog::sync_records` repeated the failed `fsync`, which then succeeds without writing. `load_records` failed as a whole
for one unreadable file.

**Fix.** After a failed `fsync` the node logs it and writes a new file from memory.

**Two regressions of the first version**, found by the model-run test of that fix:
- It ignored an unreadable record at a start. One transient read error then deleted the image's mounts and killed its container, which is
  worse than a failed start. That part is undone, and `test_unreadable_record_does_not_stop_a_node` is expected to fail.
- It synchronised the new file under the catalog's mutex, so other tenants' starts waited 5 s for a slow disk. They now take 0.2 s at most
  in that script. No test of the project covers this.

**Test.** `test_record_is_written_again_after_a_failed_write_back`.

**Cost.** One rewrite a second while the disk fails.
