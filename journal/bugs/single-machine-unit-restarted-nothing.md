# `rackpool.service` restarted no dead process

**Found by** the model-run review of the journal.

**Symptom.** After a node's death, its containers' uncached reads hung until an operator restarted it. After a disk's write
error, the unit could not start.

**Cause.** The unit only ran `up`. Its preceding `down` reports a write error at every call.

**Fix.** `up --supervise` leaves a process that restarts each dead node or pool process every second, under the rack's lock.
`leave` records its request in the size of the lock file, which needs no free space. Restarting the whole unit was rejected,
because that kills all containers. The unit ignores the exit code of its first `down`, and repeats a failed start.

**Tests.** `test_service_restarts_dead_processes_but_no_node_that_left`, `test_service_starts_after_a_disk_write_error` and
`test_single_machine_service_restarts_after_a_failure`. They run the unit's commands without systemd.

**Cost.** One process, which nothing restarts if it is killed itself.
