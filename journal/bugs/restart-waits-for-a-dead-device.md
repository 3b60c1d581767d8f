# With an operator's etcd, a restart waits for a dead device that has no replica

**Found by** the model-run test of the fixes for devices. **The fix is open** (S20). It is a regression of [the map's lineage](../decisions/map-lineage.md)
(415fa0f7): release 0.3.0 resumes.

**Promise.** If both devices of a shard are silent, starting both resumes the pool.

**How it showed.** Device 2 was dead, and devices 0 and 1 had repaired every shard. Both restarted with their memory. The pool stayed down until some device 2 ran.
The changelog lists this as a cost, but it is the outage of [S3](new-etcd-waited-for-an-unused-device.md), which is fixed only for private etcd members.

**Cause.** `select_store_key_number` needs `has_all_reports()`, while a seeding needs only `has_reports_for_seed`.

**Fix idea, not tried.** Use `has_reports_for_seed` there, with the first responding device.

**Test:** `test_devices_with_every_copy_restart_beside_a_dead_device`, an expected failure.
