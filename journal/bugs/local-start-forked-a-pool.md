# One start without its settings destroyed a pool on all machines

**Found by** the model-run test of the operator's tools.

**Symptom.** On one of three machines, `rackpool pool --detach` without `--config` started three local devices. When the device
then returned with its settings, the other two adopted its map, dropped their copies, and no node could join.

**Cause.** The launcher took the device count from the saved map. The two empty devices counted as replacements, so the fork kept
the pool id and raised the version, and maps were ordered by version alone.

**Fix.** A rack directory that keeps no majority of its pool refuses to start all devices. Maps have a lineage, and a device
ignores a peer whose map contradicts its own. See [the design](../decisions/map-lineage.md).

**Cost.** A forked device needs `down`.

**Test.** `test_rack_directory_refuses_another_role_or_id`, `test_fork_with_empty_peers_stops_only_its_own_device`, and the
`Fork` tests of `LineageTest`, one of which shows the old values that a fork without a lost shard served.
