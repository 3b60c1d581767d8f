# `rackpool status` prevented the failover of a device that no node reached

**Found by** the model-run test of several devices.

**Symptom.** With a `status` every 0.3 s on another device's machine, every call blocked for 30 s. With one every 2 s, the device
was excluded and readmitted repeatedly.

**Cause.** Any request counted as that of a node, and reset the device's count of periods without one.

**Fix.** A second count considers only the polls and requests of attached nodes, and only such a request ends that isolation.
Commands used to readmit a device in a quiet rack by accident, so nodes now probe each device that may have been excluded. See
[the design](../decisions/device-health.md).

**Cost.** Each node sends one request every 500 ms, or 2 s in a large rack, to each device without replicas, and to all while its
map lacks a second copy.

**Test.** `test_status_on_another_machine_neither_hides_nor_ends_an_isolation` and
`DeviceHealthTest.CommandNeitherHidesNorEndsAnIsolation`.
