# A pool that is converted to two machines stays on the first

**Found by** the model-run test of the core's histories. **The fix is open** (S17).

**Promise.** Each of N devices holds 1/N of the pool, and two devices share the load.

**How it showed.** 30 s after the documented conversion on several machines, with two devices and no fault, device 0 had all 5 shards (140 MiB) and device 1
none. Nothing reported it. Three devices got their shares.

**Cause.** `copy_shards` in `pool_conversion.cc` puts every head on the converting device. Only a chain with two complete members can move
(`ShardMap::begin_move`), and two devices never add a tail (`MapPlanner::plan_replicas`).

**Fix idea, not tried.** Refuse that conversion, or move a single copy through a temporary tail.

**Test:** `test_pool_that_is_converted_to_two_machines_uses_both`, an expected failure.
