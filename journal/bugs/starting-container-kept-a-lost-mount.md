# A starting container kept a lost mount

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** A container that was starting while its node and keeper died stayed `RUNNING`, and its uncached reads got `EIO`.

**Cause.** The next node process searched the processes once. The shim had mounted the overlay, but no process had it as its root yet.

**Fix.** After it has unmounted the lost layers, the node marks the overlays that remain. It repeats the kill each second
until each has had its task created or is unmounted. The mark is the sticky bit of the overlay's `work` directory, which
outlasts a restart of the node, and which the kernel recreates when the snapshot is mounted again.

**Test.** `test_container_that_starts_on_a_lost_mount_is_killed`.

**Cost.** A search of `/proc` each second while an overlay is marked.
