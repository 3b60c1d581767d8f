# The fence after a shard's restore came late if the root had no head

**Found by** [two of 80,000 seeds](seeds-of-the-0.3.0-check.md) of the simulator. It was known issue S13.

**Symptom.** A healthy node was fenced on its first access to a shard, up to 4.8 s after that shard's restore, and that call failed.

**Cause.** Only a head of the root detaches all ports when `restore_count` changes. A tail that became the head later saw no change.

**Fix.** A link records `restore_count` after its attach, and fences itself when it loads a map with a greater one. A new head of the root has a new term,
so every node loads that map with its next renewal. No format or protocol changes.

| Option | Why not |
|---|---|
| The handled count in the root's replicated state | It changes the records and the replicas' files |
| The tail lists the ports when it adopts the map, and detaches those when it becomes the head | A tail that adopts late lists nodes that have already rejoined, and would fence them at a later, ordinary failover |

**Test.** `ShardRestoreTest.RestoreWhileTheRootHasNoHeadDetachesAnIdleNode`, of whose 16 seeds 13 failed.
