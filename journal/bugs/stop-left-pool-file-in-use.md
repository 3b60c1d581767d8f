# An orderly stop left the pool file marked as in use

**Found by** the second test of the operator's tools.

**Symptom.** A command exited with 0, but the pool file was refused after a reboot.

| Stop | Cause | Fix |
|---|---|---|
| `down` just after a node's death | The node's file locks belong to its mapping, which the kernel releases some milliseconds after the exit. `down` saw a writer, and skipped the mark | `wait_for_exited_nodes` waits while a lock's holder is a process that has exited. A fixed delay would slow every stop beside a live application |
| `leave` on a slow disk | It killed the last node after 5 s, during its synchronisation | `leave` marks the file itself afterwards, as `down` does. The node's unit allows 30 minutes |
| SIGTERM during the join | The joining thread had marked the file, but the daemon left only after a complete join | On a local pool, the daemon waits for the attempt and then leaves |

**Tests.** `test_stop_before_reboot.py`: `test_down_directly_after_a_kill`, `test_leave_of_a_node_that_was_killed` and
`test_stop_signal_during_the_join`.

**Cost.** On a native pool without a pool process, the stop of a node that has not joined can take one attempt, about 2 s.
