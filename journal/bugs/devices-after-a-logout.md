# Devices lost their pool at a restart after a logout, and repaired nothing

**Found by** the test of the operator's tools, a model-run test.

**Symptoms.** After logind had deleted a non-root rack's files in `/dev/shm`, the devices kept serving. `fault restart --pool`, the upgrade's step, then
started an empty pool without a message. And after one device's failure, its shards kept one copy for good.

**Causes.** Only `down --keep-pool` let such devices save their snapshots; a restart killed them. New replicas needed the deleted directory.

**Fix.** A restart takes the same step as `down --keep-pool`. A new replica without a directory is a `memfd`, which is in the same state as the deleted
files. Recreating the directory was rejected: its map would then say that the device's files are intact.

The review of the fixes, a model-run test, broke both parts. On `file`, nodes open a replica by its path, so a `memfd` stopped the whole pool; such a pool
again repairs nothing (S24). Passing descriptors to the nodes would fix that, and was not tried. And a restart waited for ever for a paused device, which now
gets `SIGCONT`.

**Tests.** `test_restart_keeps_the_values_after_a_logout` and `test_failed_device_is_repaired_after_a_logout`. Both fail without the fix.
