# A copied device id marked healthy shards as lost

**Found by** the model-run test of the operator's tools.

**Symptom.** A fourth machine started with the id of device 2. After one restart of device 1, two shards were lost for ever,
although device 2 served them.

**Cause.** Heartbeats only went out, so the duplicate used its own empty report as proof that the replicas of device 2 had ended.

**Fix.** Each report names the process that answered at each address. Only a process that a majority names changes the map or
etcd, and only one that every live device names proves a loss. The command refuses an id whose address already answers. See [the
design](../decisions/map-lineage.md).

**Cost.** A starting device needs one more heartbeat before it acts.

**Test.** `test_second_process_of_a_device_is_refused_or_ends`, and the `Duplicate` tests of `LineageTest`.
