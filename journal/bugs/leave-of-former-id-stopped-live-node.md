# `leave` of a former node id stopped the live node

**Found by** a model-run test of the fixes to the operator's tools.

**Symptom.** After `node.id` had changed from 0 to 1 under `rackpool-node.service`, `leave --node 0` stopped node 1, and `fault restart --all` timed out.

**Cause.** The link `process.unit` of node 0 still named the unit.

**Fix.** A start in a unit removes that unit's link from every other process directory of the rack.

**Test.** `test_unit_jobs.py::test_commands_for_a_former_node_id_enqueue_no_unit_job`.

**Cost.** Such a start reads one link for each node directory.

**Limit.** If the unit is given another rack directory, the link in the former one stays until `down`.
