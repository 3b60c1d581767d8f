# A new package replaced the helper of a running node

**Found by** the model-run test of the operator's tools.

**Symptom.** Between the installation and the node's restart, mounts and starts failed.

**Cause.** The node executed `rackpool-mount-keeper` by its path, and the new program took other arguments.

**Fix.** The node opens the program at its start, and executes that descriptor for the keeper, the mounts, the prefetcher and
the flush.
A node of 0.2.0 or earlier must be restarted right after the installation: it serves no relocated image, which the new helper
mounts.

**Tests.** `test_running_node_mounts_after_its_programs_are_replaced`.

**Cost.** One descriptor. The replaced file occupies its disk space while the node runs.
