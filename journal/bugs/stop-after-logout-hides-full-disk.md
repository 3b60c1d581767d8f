# After a logout, `down --keep-pool` beside a full disk destroys a user's pool (open, D7)

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** logind deletes the pool file of a running non-root rack of one device. The rack directory's disk is too full for the snapshot. `down --keep-pool` runs.

**Effect.** On `file` it exits with 0 and prints nothing. On `tcp` it exits with 1. In both cases it has ended the only holder of the values, so the documented
"free some space, and run `down --keep-pool`" saves nothing, and `up` reports the pool as deleted. This contradicts docs/operations.md (Pool files). Shown twice; without the logout the values survive.

**Cause.** `save_kept_pool` (kept_pool.cc) returns success for a missing file without looking for a snapshot. `stop_process_of_deleted_pool` sends SIGTERM without the space check of
`stop_devices_with_deleted_memory`, and the nodes of a `file` pool are stopped without one. By reading, `complete_pool_stop` also returns success for a deleted file, so an application's `leave` neither waits nor reports.

**Fix idea, untested.** Check the space before stopping the nodes, and fail if a deleted pool that was running has left no snapshot.

**0.3.0** has it too, with exit code 0 on both transports.

No fix has been tried.

**Test.** `test_values_survive_a_stop_beside_a_full_disk` is a strict expected failure with the logout.
