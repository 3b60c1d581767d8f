# Paced lookups delayed the takeover of a load

**Found by** a model's review of the code.

**Symptom.** On a link that pauses as a saturated TCP link does, a waiter with a stall timeout of 400 ms and two lookups in each poll took 16 s to begin its load.

**Cause.** `acquire_load_lock` limits the pauses of its polls, but the image layer polls through `PoolAccess`, where each lookup is a
call of its own and paused for up to 4 s. So did each lookup of the last check, under the lock.

**Fix.** All operations of one poll share one pause, of at most 1 s and a quarter of the timeout and of the stall timeout.

**Test.** `PoolAccessTest.LookupsOnACongestedLinkDoNotDelayATakeover`.

**Cost.** On a saturated link, a waiting load polls about once a second instead of once in 2 s or more. The effect on a large rack was not measured.
