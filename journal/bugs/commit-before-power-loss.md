# A committed layer had empty files after a power loss

**Found by** the test of the connectors.

**Symptom.** After a power loss within the kernel's writeback delay, a layer that containerd had unpacked on the node's disk was
committed, but its files were empty. No pull repaired it.

**Cause.** `Commit` made the snapshot's record durable, but not its files.

**Fix.** `Commit` calls `syncfs` before it writes the record, outside the store's mutex. One `fsync` for each file would not wait
for other writers, but it took 0.53 s for 2,000 small files, and cannot open symbolic links or devices.

**Test.** `test_committed_files_survive_power_loss` in `tests/system/test_snapshot_commits.py` shuts an ext4 file system down
without a flush.

**Cost.** Each commit of a local layer waits for the dirty data of the whole file system, as with containerd's
`image_pull_with_sync_fs`. `sync -f` took 0.11 s with 170 MB dirty, and 6 ms directly afterwards. Layers from the pool have no commit.
That wait blocked all pulls, so [a later fix](commit-waited-for-other-writers.md) replaced the `syncfs`.
