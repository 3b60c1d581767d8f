# `down --keep-pool` reported success without a snapshot

- **Found by** the model-run test of the operator's tools.
- **Symptom.** If the previous release's pool could not be migrated, for lack of memory or beside an application, the command exited
  with 0 and saved nothing. A reboot then lost every value.
- **Cause.** `save_kept_pool` left the report of a refused pool to the next start, but after a reboot no pool is left to refuse.
- **Fix.** Only a missing pool needs no snapshot. Every other error, also one of opening the pool or its snapshot directory, fails the command.
  The unmigrated file is not copied: earlier formats tie a file to its inode and to witnesses outside it.
- **Same kind, found by reading.** After a logout, `down` killed a pool process that needed over 5 s for the snapshot of its deleted file; it now
  waits. `restore` deleted the snapshot of a pool in memory and wrote none. A failed `up` did not say that its rollback could save no
  snapshot. A repeated save did not synchronise the directory of a snapshot whose writer had been killed.
- **Cost.** None.
- **Tests.** `test_down_reports_a_pool_that_no_start_would_accept`, `test_down_waits_for_the_slow_snapshot_of_a_deleted_pool`,
  `test_restore_of_a_pool_in_memory_saves_a_snapshot`.
