# `mount` paths stayed absent after a restart on a full disk

**Found by** the model-run test of the last changes to images and mounts.

**Symptom.** A node that had lost its keeper restarted on a full XFS. Of its 30 `mount` paths, 22 were still absent 35 s after space was freed.

**Cause.** `restore_root` only logged its error.

**Fix.** Maintenance retries a failed copy of a root to the host every second. A failed mount in the layer namespace is still
retried only by the next `mount`.

**Cost.** One attempt each second for each absent path.

**Test.** `test_mount_path_returns_when_the_disk_has_space`.
