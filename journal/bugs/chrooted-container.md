# `down` missed a container that had called chroot

**Found by** the test of the connectors.

**Symptom.** `down --purge` without `--force` exited with 0 and deleted the writable layer of a running container. The node would
not have killed that container after a lost mount either.

**Cause.** Containers were found by the entry `/` of `/proc/PID/mounts`, which lists only the mounts below the process's own root.
The file is also empty once a process's main thread has exited.

**Fix.** The search reads a live thread. If that has no overlay as its root, the search enters its mount namespace and reads the
root there. Comparing the `st_dev` of `/proc/PID/root` would have missed a `chroot` into a volume.

**Test.** `test_down_finds_container_that_does_not_list_its_root` in `tests/system/test_snapshot_users.py`.

**Cost.** `down` and the replacement of a lost mount start a thread for each such process in another mount namespace.
