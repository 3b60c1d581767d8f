# With an operator's etcd, a restart waits for a dead device that has no replica

**Found by** the model-run test of the fixes for devices. It is a regression of [the map's lineage](../decisions/map-lineage.md)
(415fa0f7): release 0.3.0 resumes.

**Promise.** If both devices of a shard are silent, starting both resumes the pool.

**How it showed.** Device 2 was dead, and devices 0 and 1 had repaired every shard. Both restarted with their memory. The pool stayed down until some device 2 ran.
It is the outage of [S3](new-etcd-waited-for-an-unused-device.md), which had been fixed only for private etcd members.

**Cause.** `select_store_key_number` needs `has_all_reports()`, while a seeding needs only `has_reports_for_seed`.

**Fix.** The key needs what a seeding needs, and is drawn by the device that will seed it: the first with the newest map. The first responding device may be an empty one, which cannot tell
whose reports suffice. A device that returns takes the key of its peers, whose number is higher.

**Tests:** `test_devices_with_every_copy_restart_beside_a_dead_device` (S20), and `SharedClusterTest.DevicesWithEveryCopyRestartBesideADeadDevice` with each device dead in turn.
