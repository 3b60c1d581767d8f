# `is_redundant` is true beside a failed link between devices, and the next failure stops the pool

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** Three devices. The link between 1 and 2 fails; both reach device 0 and the nodes. Device 2 is excluded and the repair ends.

**Effect.** `status` shows three `serving` devices with etcd members, `is_redundant` is true, and nothing names the link. After a kill of device 0, no put succeeds within 15 s.
`is_redundant` should mean that a failover would succeed now. Shown twice; the control passes.

**Cause.** `is_voting` in device_status.cc counted every responding device, and `RedundancyCheck` checks heartbeats only between devices with replicas.
`select_live_devices` excludes the end of a failed link before it counts the majority, and etcd members 1 and 2 have no quorum either.

**Fix.** `list_voting_devices` omits a device without replicas if it and another voting device report 400 ms of silence in either direction.
The majorities of the devices and of a private etcd both use that list. `is_redundant` stays false until the link works again.

**Cost.** None at run time. With more devices, `is_redundant` is false beside a failed link only if the excluded device has an etcd voter, or fewer than three others vote.

**0.3.0** has it too.

**Tests.** `test_redundant_pool_survives_a_kill`, and `DeviceHealthTest.ExcludedDeviceDoesNotVoteUntilItsLinkIsRepaired` in virtual time.
