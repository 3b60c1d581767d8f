# An application that saw the rack directory at another path saved no snapshot

- **Found by** the model-run test of the library.
- **Symptom.** The application had the rack directory as a volume, and saved a value as the pool's only user. After a reboot, `up`
  refused the snapshot as stale, and that snapshot lacked the value.
- **Cause.** The link to the snapshot directory is absolute. An executor that could not open its target took the pool for one without snapshots.
- **Fix.** For a pool that is mounted inside the rack directory, the snapshot directory is found from the pool's own path. A relative
  link was rejected: the executors in applications of 0.3.0 resolve it against `/`, and would silently save nothing. Any other executor
  that cannot reach the directory refuses to begin a session, before its first write. It may still replace a killed executor, and the last
  user then saves the pool or reports why it cannot.
- **Cost.** An application of a user other than root must see the rack directory at its original path to start a stopped pool.
- **Tests.** `test_application_sees_the_rack_directory_at_another_path`, `test_application_that_cannot_see_the_snapshot_directory_is_refused`.
