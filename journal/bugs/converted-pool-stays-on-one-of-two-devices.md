# A pool that is converted to two machines stays on the first

**Found by** the model-run test of the core's histories.

**Promise.** Each of N devices holds 1/N of the pool, and two devices share the load.

**How it showed.** 30 s after the documented conversion on several machines, with two devices and no fault, device 0 had all 5 shards (140 MiB) and device 1
none. Nothing reported it. Three devices got their shares.

**Cause.** `copy_shards` in `pool_conversion.cc` puts every head on the converting device. Only a chain with two complete members can move
(`ShardMap::begin_move`), and two devices never add a tail (`MapPlanner::plan_replicas`).

**Fix.** In a pool of two devices, a shard's preferred device adds itself as the tail, and removes the head once the copy is complete. Both transitions existed, and the tail has the pages too.
Pools that were converted earlier move at their next start. Refusing the conversion would have broken the documented steps.

**Cost.** Until a shard's copy ends, its calls need both devices.

**Tests:** `test_pool_that_is_converted_to_two_machines_uses_both` (S17), `test_shards_that_move_to_the_second_of_two_devices_keep_their_values`, and `TwoDeviceTest`, which restarts either device during the moves.
