# A running drained device blocked a new pool

**Found by** the model-run review of [the map lineage](../decisions/map-lineage.md).

**Symptom.** After `down` and a start of the three serving devices, no pool was created while a drained fourth one ran.

**Cause.** Only its own report said that it was drained, and `omit_drained_peers` removed that report. In the resulting view it was a silent
serving device.

**Fix.** If only the omitted peers have a map, the view keeps that map's device states. In virtual time, a drained device 0 then
kept its map against the new pool, because the lower id won. A drained device now yields first.

**Cost.** None.

**Test.** `DrainedDeviceTest.RunningOneBlocksNoNewPoolOnTheOthers`.
