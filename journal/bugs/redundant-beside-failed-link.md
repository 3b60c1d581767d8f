# `is_redundant` is true beside a failed link between devices, and the next failure stops the pool (open, S22)

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** Three devices. The link between 1 and 2 fails; both reach device 0 and the nodes. Device 2 is excluded and the repair ends.

**Effect.** `status` shows three `serving` devices with etcd members, `is_redundant` is true, and nothing names the link. After a kill of device 0, no put succeeds within 15 s.
`is_redundant` should mean that a failover would succeed now. Shown twice; the control passes.

**Cause.** `is_voting` in device_status.cc counts every responding device, and `RedundancyCheck` checks heartbeats only between devices with replicas.
`select_live_devices` excludes the end of a failed link before it counts the majority, and etcd members 1 and 2 have no quorum either.

**Fix idea, untested.** `is_voting` is false for a device without replicas that reports, or is reported with, `silence_ms >= kLinkFailureTimeout` towards a responding peer.

**0.3.0** has it too.

No fix has been tried.

**Test.** `test_redundant_pool_survives_a_kill` is a strict expected failure with the failed link.
