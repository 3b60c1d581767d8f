# A device with a read-only disk counted as healthy

**Found by** the model-run test of several devices, and that of the operator's tools.

**Symptom.** `is_redundant` stayed true. The next drain or failure of another device blocked every call, and the nodes detached
after 30 s.

**Cause.** A surviving head saves a map before it serves it. The device refused that map and all later ones, but kept answering
heartbeats. An unchanged map was never written, so nothing noticed the disk earlier.

**Fix.** Each device probes its map file and reports the result. Its peers exclude it while healthy devices have all its shards.
Otherwise it keeps serving, no replica moves, and `is_redundant` is false. See [the design](../decisions/device-health.md).

**Cost.** One synchronous write of one byte every 400 ms on each device.

**Test.** `test_device_with_a_failed_disk_is_excluded_before_the_next_failure`,
`test_devices_keep_serving_beside_their_failed_shared_disk` and `DeviceHealthTest`.
