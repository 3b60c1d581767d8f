# After a logout, `down --keep-pool` beside a full disk destroyed a user's pool

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** logind deletes the pool file of a running non-root rack of one device. The rack directory's disk is too full for the snapshot. `down --keep-pool` runs.

**Effect.** On `file` it exits with 0 and prints nothing. On `tcp` it exits with 1. In both cases it has ended the only holder of the values, so the documented
"free some space, and run `down --keep-pool`" saves nothing, and `up` reports the pool as deleted. This contradicts docs/operations.md (Pool files). Shown twice; without the logout the values survive.

**Cause.** `save_kept_pool` (kept_pool.cc) returns success for a missing file without looking for a snapshot. `stop_process_of_deleted_pool` sends SIGTERM without the space check of
`stop_devices_with_deleted_memory`, and the nodes of a `file` pool are stopped without one. By reading, `complete_pool_stop` also returns success for a deleted file, so an application's `leave` neither waits nor reports.

**0.3.0** has it too, with exit code 0 on both transports.

**Fix.** [A holder](../decisions/pool-holder.md) keeps the deleted file open until a snapshot exists. `down --keep-pool`, `up` and the last `leave` ask it for a save, and fail
with the available space if that fails. A repeated command saves the pool.

**Cost.** One more process for a user's pool in memory.

**Test.** `test_values_survive_a_stop_beside_a_full_disk`, on all three back ends.
