# `down` failed on a full btrfs

**Found by** the model-run test of the last changes to images and mounts.

**Symptom.** `down` stopped the nodes, exited with `No space left on device`, and left the mounts.

**Cause.** b7ae817 made the [rename before an unmount](empty-layer-after-a-failed-rename.md) mandatory. A btrfs with full metadata
refuses every rename, but permits `rmdir`.

**Fix.** `down` then removes the mount points from the empty namespace, which detaches each mount in the same system call.
A node's start still requires the rename. The fix costs nothing.

**Test.** `test_down_removes_the_mounts_that_it_cannot_rename`.
