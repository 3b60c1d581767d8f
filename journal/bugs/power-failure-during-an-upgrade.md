# A power failure during a rolling upgrade left no pool

**Found by** the model-run review of [the map lineage](../decisions/map-lineage.md).

**Symptom.** Device 0 was upgraded, 1 and 2 ran 0.3.0, and all lost their memory. No pool was created within 40 s.

**Cause.** `Controller::create_pool` always began a branch, and 0.3.0 cannot decode a map with one.

**Fix.** If all devices report, none has a replica or an adopted map, and one runs 0.3.0, the upgraded ones forget their maps, and the first
device creates a pool without a lineage. A first attempt left that to the device with the newest map, but 0.3.0 waits for the first
device. If a running pool has lost all shards, only a device of 0.3.0 replaces it.

**Cost.** If the first device is an upgraded one, the new pool has the devices of its settings. One that only the forgotten map named needs
`device add` again.

**Test.** `LineageTest.PowerFailureBesideThePreviousReleaseCreatesAPoolWithoutALineage` and
`LineageTest.LossOfAllShardsBesideThePreviousReleaseBeginsNoBranch`.
