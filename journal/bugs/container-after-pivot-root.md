# `down` missed a container that had called pivot_root

**Found by** the test of the containers' fixes.

**Symptom.** `down --purge` without `--force` deleted the writable layer of a running container.

**Cause.** The [search for containers](chrooted-container.md) read only the root of a process and of its mount
namespace.

**Fix.** The process that a bundle's `init.pid` names also counts if it has the bundle's overlay at another path.
Counting every process with that overlay would kill services whose namespace is a copy of the host's, and counting
the host's mounts would include stopped tasks. A container that also unmounts its old root is still missed.

**Test.** `test_down_finds_container_that_does_not_list_its_root` in `tests/system/test_snapshot_users.py`.

**Cost.** `down` reads one more file and one more mount table for each task.
