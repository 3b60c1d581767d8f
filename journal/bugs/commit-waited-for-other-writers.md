# A commit waited for other containers' dirty data, and blocked all pulls

**Found by** the test of the containers' fixes.

**Symptom.** With 600 MB of dirty data on a disk of 50 MB/s, the commit of an empty snapshot took 3.5 s, and another
tenant's pull waited 2.5 s for it.

**Cause.** The [fix for a power loss](commit-before-power-loss.md) called `syncfs`, and containerd calls `Commit`
inside its only write transaction.

**Fix.** `Commit` starts the writeback of the snapshot's files, and then calls `fsync` on them and its directories
from 32 threads. Links and special files become durable with their directory. `syncfs` remains for a tree that
changes meanwhile or has a path beyond `PATH_MAX`. The same case now takes 0.9 s and 0.1 s.

**Test.** `test_commit_syncs_other_snapshots_only_beyond_path_max` and `test_committed_files_survive_power_loss` in
`tests/system/test_snapshot_commits.py`.

**Cost.** A commit takes time for each file: 1.0 s for 20,000 small files, against 0.02 s with `syncfs`, in one run
each on a loaded machine.
