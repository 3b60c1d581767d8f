# A new private etcd waited for a device without replicas

**Found by** an earlier model-run test, as known issue S3.

**Symptom.** Two members restarted while an excluded device was down. Their shards waited until that device ran again.

**Cause.** A new cluster and its first map needed a report of every device, since any could have the newest map.

**Fix.** It suffices that every member in the newest reported map responds, with its memory. See [the
design](../decisions/device-health.md).

**Cost.** A device that stopped just after it had stored a map that no other one has seen returns with a fork. If it has a replica
for that map, it needs `down`. That replica was never complete.

**Test.** `test_two_etcd_members_restart_while_another_device_is_down`,
`DeviceHealthTest.EmptyStoreIsSeededWithoutAnExcludedDevice`, and `StoreSeedTest.ErasedMemberDoesNotVouchForAnOldMap` with its
mutant.
