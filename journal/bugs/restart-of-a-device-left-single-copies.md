# With little memory, one device's restart left shards with one copy

This bug is open. The fix below is partial.

**Found by** the test of several devices, a model-run test.

**Symptom.** Each of three devices had its third of an almost empty pool and 40 MiB more. After one restarted, some shards kept one copy for good.

**Cause.** A tail that became a head kept its whole shard until it had a new tail, and every new tail needs a whole shard.

**Fix.** Whenever a device lacks memory, each of its heads releases its free segments, with or without a tail.

**What remains.** In the reproduction, the pool now recovers from the first restart, but not from that of a second device. A new member is always a tail, and a
move needs room for a whole shard, so the heads of three devices go from (2, 2, 2) to (0, 3, 3) and (1, 0, 5). Five tails then need the two devices that have room for four.
A tail also needs its whole shard before its head releases any single-copy page, so a pool that is full of pages has no room either. `is_redundant` is false meanwhile.
[The options](../decisions/device-memory.md#not-built) change the replication protocol, and none was attempted.

**Three more designs, none built.** All avoid a new transition.

| Design | Why not |
|---|---|
| After a restart of all, restore the former head if no device has room for a shard | It fits exactly, but loses the pages, which `down --keep-pool` promises to keep. It becomes a fix once a returning tail keeps its pages (S10) |
| Restore both members without a copy if their positions are equal | A killed head can have changes beyond its recorded position |
| A full device's tail removes its head, and frees memory as the new head | It drops a good copy before the memory of the next one is certain, and frees nothing in a shard of values |

**Test.** `test_pool_becomes_redundant_after_a_restart_of_one_device`. `test_pool_full_of_pages_becomes_redundant_after_a_restart` is expected to fail.
