# `remove` broke a volume inside another volume

**Found by** the model-run test of the last changes to images and mounts.

**Symptom.** With `run -v WORK:/host -v P:/host/P`, where `P` is a `mount` path and `WORK` is on the rack directory's file system,
reads gave `EIO` after `rackpool remove`.

**Cause.** The [search for volumes](volume-under-a-prefix.md) compared only the parent mount's device, which equalled the host's.

**Fix.** It also compares the mount point's path within that file system. It reads no additional file.

**Test.** `test_volume_inside_another_volume_survives_remove`.
