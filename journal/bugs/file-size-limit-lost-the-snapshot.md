# A failed start deleted the snapshot

- **Found by** the model-run test of the library.
- **Symptom.** Under an `RLIMIT_FSIZE` below the pool's size, `join` failed twice, and the second attempt deleted the snapshot.
- **Cause.** The executor inherited the limit, which applies to the offset of the trailer. A start deleted the snapshot as its first step.
- **Fix.** The executor raises its soft limit, and a lower hard limit refuses the start before any write. Retiring the snapshot is now a
  start's last step. If a start fails after it, the joining process or the pool process stops the pool again, which saves a new snapshot.
- **The opposite fault.** A start that could neither delete the snapshot nor durably mark it as stale, as on a read-only disk, went on. A
  power failure would then have revived old values. It is now refused.
- **Cost.** A stopped pool in memory that has a snapshot does not start while both the rack directory and the generation records are read-only.
- **Tests.** `test_file_size_limit_keeps_the_snapshot`, `test_start_that_cannot_retire_the_snapshot_is_refused`, and `PoolSnapshotTest`, which injects
  a kill and `EIO` into every file system call of a stop, a start and a load, and then deletes the pool.
