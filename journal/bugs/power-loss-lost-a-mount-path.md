# A power loss deleted the path of `rackpool mount`

**Found by** the model-run test of images.

**Symptom.** The host lost power 10 s after `mount` had returned. After the restart, the printed path gave `ENOENT`, and a
new `mount` printed another path.

**Cause.** The pull synchronised the image record, but nothing synchronised the tree record, whose name is the path's
number. Its key file was empty after the crash, so the restore deleted the record.

**Fix.** Before `mount` returns, the node synchronises the key and the directories above it, also if `run` attached the
tree first. It holds no lock that a start needs meanwhile. The list of layers is not synchronised, because the restore
numbers the layers again without it.

**Test.** `test_mount_path_survives_power_loss`.

**Cost.** Five `fsync` calls in the first `mount` of a tree after each start of the node, and none for `run` or containerd.
On ext4 on a loop device of a busy machine, the median of 20 cold mounts was 43.6, 46.0 and 42.5 ms in three runs, against
41.2, 43.9 and 48.1 ms before.

**Regression**, found by the model-run test of this fix. After a failed `fsync` of the key, a second `mount` succeeded without writing it, and a restart
lost the path. `mount` now writes a new file. `test_repeated_mount_writes_its_key_again` covers this.
