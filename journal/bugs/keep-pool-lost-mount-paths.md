# `down --keep-pool` lost the paths of `mount`

**Found by** the model-run test of the operator's tools.

**Symptom.** After `systemctl restart rackpool`, each such path gave `ENOENT`.

**Cause.** `remove_process_files` deleted the records of trees and images.

**Fix.** `--keep-pool` keeps both, so the next node restores the paths as after the loss of its keeper. `--purge` still
deletes them, because they name snapshots as their owners.

**Tests.** `test_mount_path_survives_restart_with_keep_pool`.

**Cost.** Image tables and pull credentials stay on disk until a plain `down`.
