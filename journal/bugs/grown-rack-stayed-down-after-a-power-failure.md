# A grown rack stayed down after a power failure

**Found by** the model-run review of [the map lineage](../decisions/map-lineage.md).

**Symptom.** After `up --devices 3`, `device add` and a power failure, every `up` with the same settings exited with 4. 0.3.0 did so too.

**Cause.** `resolve_device_settings` took the device count only from memory and snapshots. Three devices started, and waited for the fourth that
their maps on disk named.

**Fix.** Without memory or a snapshot, the count is at least that of the newest saved map.

**Cost.** None.

**Test.** `test_grown_rack_starts_empty_with_its_original_settings_after_a_power_failure`.
