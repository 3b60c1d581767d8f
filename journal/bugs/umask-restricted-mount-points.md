# The caller's umask restricted a container's mount points

**Found by** the test of images, a model-run test.

**Symptom.** Under umask 027 or 077, a non-root container of `run` could not open `/dev/null` or `/dev/shm`.

**Cause.** Since 4692220, `run` creates `/dev` in the upper directory, and runc gives the tmpfs the mode of its mount point.
runc also creates the parents of volumes under the inherited umask.

**Fix.** `run_container` sets umask 022, and the modes of the three mount points. A `chmod` alone would have missed the parents of volumes.

**Test.** `test_umask_does_not_restrict_mount_points`.

**Cost.** Four system calls for each container.
