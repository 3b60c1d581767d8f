# A restored etcd continued from an older map while the only device with the newest one was silent (partly open, D5)

**Found by** the model-run design of [the map's lineage](../decisions/map-lineage.md#limits), from the code, and reproduced in virtual time.

**How it showed.** A device excludes the other member of its shard, and confirms writes alone, before any peer has the new map. It
falls silent, and the operator's etcd is restored from an earlier backup. The other devices continue from the older map, in which the excluded member
is complete. The test lost 40 of 249 writes of a shard.

**Cause.** A device refuses a map that does not descend from its own. Nothing that the other devices reached recorded the newer map, so the restored one passed that check.

**Fix.** With an operator's etcd, a device adopts a stored map in which one of its heads excludes a member only after a peer reports that it has read the same value. It can also
get the map from a peer. A device that sees another value in a peer's report polls the store within a heartbeat. Reports already had that digest, so the protocol is the same.
Private members cannot be restored, and do not wait.

| Option | Why not |
|---|---|
| Adopt the map, but confirm no write until a majority has it | The silent device keeps a map that the others have forked. On its return, its version can be the higher one, and they would adopt it and lose their own writes |
| Wait until a peer has adopted the map | Two devices that both exclude a member in one map would wait for each other |
| Store the unchanged map first, and wait for its adoption | A backup from between the two changes still passes |

**Cost.** A failover with an operator's etcd needs a second device that reaches it, and takes up to about three heartbeats longer: in virtual time, 400 to 450 ms in all.
Beside devices of 0.3.0, it can wait for their next poll, 1 s.

**What remains.** One further reader covers one silent device. From five devices on, both can be silent while the others are a majority. A majority of readers would
close that, but a map from a peer would need the same count. That was not built.

**Tests.** `SharedClusterTest.RestoreBesideASilentDeviceLosesNoWrite`, which fails with the mutant `adopt_without_second_reader`, and `FailoverWaitsForNoPollOfTheStore`.
