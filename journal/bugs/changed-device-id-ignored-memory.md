# A changed device id ignored the saved memory

**Found by** the model-run test of the operator's tools.

**Symptom.** After a drained device's address was deleted from the list, every key was absent. After two addresses were swapped,
two shards were lost.

**Cause.** Memory, snapshot and map file are found by id, so each device counted as an empty replacement.

**Fix.** A start is refused if the rack directory keeps a stopped device that the new id or addresses would leave unused. The
check reads the saved maps, so it covers directories of 0.3.0. See [the design](../decisions/map-lineage.md).

**Cost.** None.

**Test.** `test_rack_directory_refuses_another_role_or_id`, `test_rack_of_all_devices_refuses_to_start_one_with_other_peers`.
