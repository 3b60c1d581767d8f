# The drain of a device with a hung disk stopped the pool

**Found by** the model-run test of several devices.

**Symptom.** Every put blocked from the start of the drain, and the command had not exited after 70 s.

**Cause.** The device wrote its log, and sometimes the map, while it adopted a map. It stayed at one map while other threads
answered heartbeats. The command counted the blocked copy as progress.

**Fix.** A thread of its own writes the log. A disk without a successful write for 2 s has failed, as [a read-only
one](read-only-disk-counted-as-healthy.md) has. A copy beside a serving device with a disk problem is no progress.

**Cost.** A device that is killed can lose its last log messages, and a queue of over 4,096 drops the oldest.

**Test.** The `hung` cases in `test_device_health.py`, and `DeviceHealthTest.AdditionWaitsForAFailedSharedDisk`.
