# Before Linux 6.10, the manifest check accepted any EROFS mount

**Found by** the review of the journal, from the code.

**Symptom.** With a `statfs` that answers as Linux 6.1 does, a tenant got a mount although another tenant's layer covered its own.

**Cause.** Those kernels report the device's number in place of the UUID, and the check then asked for nothing more.

**Fix.** They mount each layer through a loop device. The check now reads from sysfs that the device's backing file is this layer's
image, and that the device has that image's size, which depends on the layer's identity (`repeated-inode-numbers.md`). Reading the
superblock from the device would make the node wait for its own FUSE reply.

**Test.** `test_mount_of_another_layer_is_refused_before_linux_6_10` in `tests/system/test_manifest_check.py`. It imitates the old
`statfs` and `mount` on a current kernel, with real loop devices.

**Cost.** On those kernels, two sysfs reads for each layer of each start.
