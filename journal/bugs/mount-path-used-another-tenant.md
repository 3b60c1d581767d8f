# A `mount` path was refetched with another tenant's credentials

**Found by** an earlier model-run test, which left it as a known issue.

**Symptom.** A read of alice's path asked bob's repository with bob's password, because he had mounted the layer later.

**Cause.** Tenants share a layer's mount, and a FUSE request names only the layer and the thread. The node took the tree
from the thread's root, and otherwise the layer's latest user.

**Fix.** If the root does not decide and several tenants use the layer, the node looks for a tree's marker in the mounts of
the thread's open files. That covers volumes too.

**What remains.** A fault in a mapping whose descriptor is closed still takes the latest user
(`test_mapping_of_a_mount_path_is_refetched_with_its_tenants_credentials`). Reading `/proc/PID/maps` could deadlock on the
address-space lock of the faulting thread. So does a descriptor beyond a process's first 1,024, and a kernel that needs loop
devices, whose requests name no reader. A process with files of two tenants open may get either.

**Test.** `test_mount_path_is_refetched_with_its_tenants_credentials`.

**Cost.** Such a read of an evicted page lists the reader's descriptors and its mount table.
