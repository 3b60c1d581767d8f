# A restored etcd continued from an older map while the only device with the newest one was silent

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

**Tests.** `SharedClusterTest.RestoreBesideASilentDeviceLosesNoWrite`, which fails with the mutant `adopt_without_second_reader`, and `FailoverWaitsForNoPollOfTheStore`.

## Two silent devices (D5)

**How it showed.** Of five devices, the head and its one reader fell silent, and the other three continued from the restored map. In virtual time, shard 0 lost 12 of 406 writes.
The same kind had three more forms. The reader had no replica, so nobody missed it. One silent device returned with an unseen map of a higher version, and undid its own exclusion.
And a head took its exclusion from a returning reader, after the others had stored another one; only the new model found that.

**Fix** (`witnesses.h`), only with an operator's etcd:

1. The witnesses are the devices with a member, or all that are not drained if those are fewer than three. Two must have an exclusion before its head adopts it.
2. A device proposes only while all witnesses but one report that they reach the store, or all devices with a member do. So it hears of every exclusion that has taken effect.
3. An exclusion gets a version above all that the reporting devices have proposed, by a margin of four proposals. A single silent device cannot be further ahead.
4. A head adopts an exclusion only as the last value that it has read from the store, and never from a peer.

| Option | Why not |
|---|---|
| A majority of readers, which was the earlier design | The others then continue beside a minority that has adopted a rival map, and follow it on its return if its version is higher |
| Every map waits for a majority | Each survivor's proposal would wait for the previous one, an estimated 150 ms for each |
| A branch for each exclusion | A device that misses 32 would need `down`, and a fork would strand the shard that both silent devices hold |
| Detect the restore | A copy of the data directory keeps the cluster's id, and a revision shows it only to a device that has seen a later one |

**Cost.** With an operator's etcd, no failover happens while two witnesses are silent or cut off from etcd; it resumes when one returns. Of up to five devices, any two share a shard, so the pool stopped before too.
In a larger pool, two simultaneous failures without a common shard are a new outage, until one device or an empty replacement starts. `is_redundant` is false while a witness is missing, so also while only two devices have replicas and another is dead but not drained. A head that loses etcd
before it has read its exclusion waits for etcd. Reports have one more optional field, and the map's version jumps.

**Assumptions.** A restore takes longer than the 400 ms for which a report counts, and no proposal that was planned before it arrives after it. The first form of the test restored in no time, and lost 10 writes
with the fix. An empty replacement of a witness has forgotten its map.

**Tests.** `RestoredStoreTest`, with four mutants, and `models/restored_store.pml` (868,000 states, six mutants). In `RestoreBesideASilentDeviceLosesNoWrite`, device 2 now loses the store
just after the proposal instead of before it, which would prevent the proposal.
