# A restart removed the layers of a start in a user namespace

**Found by** a model-run review of the code.

**Symptom.** The mounts from `Prepare` named missing directories if the node restarted before containerd mounted them.

**Cause.** A starting node removed every id-mapped mount, because its name does not say which layer it shows.

**Fix.** The device number does. The node keeps those of local layers and of its restored trees. The snapshotter then
removes those without a snapshot, whose id a new snapshot could otherwise get with another image's layers.

**Tests.** `test_id_mapped_layers_of_a_start_outlast_a_restart_of_the_node` and
`test_reused_snapshot_id_gets_no_inherited_id_mapped_layer`.

**Cost.** A few `stat` calls for each mount at a start.
