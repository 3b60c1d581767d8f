# /healthz answered 200 while no snapshot could be created

**Found by** the test of the connectors.

**Symptom.** After the snapshots' file system became read-only, every pod failed and the node was not tainted.

**Cause.** Only a failure to accept a connection or to open the records counted.

**Fix.** After a call has failed with `INTERNAL`, the next health check writes a byte in the state directory, and the node is unhealthy until such a
write succeeds. Counting failed calls was rejected, because a tenant's image could then taint the node. A write in every check was rejected,
because a busy disk would time the check out. `statvfs` misses a file system that has shut down.

**Test.** `test_node_is_unhealthy_while_its_snapshots_are_read_only` in `test_health_faults.py`.

**Cost.** One small write after a failed call. A full disk now taints the node too.
