# A second rack with copied settings destroyed a pool through a shared etcd

**Found by** the model-run test of the assumptions about other software.

**Symptom.** The first rack's healthy devices dropped three shards as lost.

**Cause.** The key was a hash of the credentials and two addresses. The second rack's empty devices adopted the map and stored
its shards as lost.

**Fix.** The key is drawn by the devices that reach each other. A device also refuses any map that calls one of its replicas
lost. See [the design](../decisions/map-lineage.md).

**Cost.** Each start of all devices leaves a key of about 1 KiB.

**Test.** `SharedClusterTest.SecondRackWithEmptyOrClonedDevicesUsesItsOwnKey`.
