# An empty device did not find a grown pool

**Found by** the model-run test of several devices.

**Symptom.** After `device add`, a restart of all devices with one empty one never completed. An empty device whose settings
named only drained ones never joined.

**Cause.** A device without a map refused a stored map with more devices than its settings, and learned addresses only by
adopting a serving peer's map.

**Fix.** A heartbeat response to a device without an adopted map carries all addresses, and its view has the devices of the
largest map that a peer names. See [the design](../decisions/map-lineage.md).

**Cost.** None.

**Test.** `test_empty_device_with_earlier_settings_joins_after_a_restart_of_all`,
`test_erased_drained_devices_join_the_pool_instead_of_creating_another`.
