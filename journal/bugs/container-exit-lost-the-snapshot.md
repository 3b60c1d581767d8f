# An application in a container left cleanly, and a reboot lost every value

- **Found by** the model-run test of the library.
- **Symptom.** An application in a PID namespace was the last user of a `file` pool in memory. It called `leave` and exited with 0.
  Only `pool.partial` remained, and after a reboot the pool started empty.
- **Cause.** The executor saves the snapshot after it has released the lock for which `leave` waited. It runs in the PID namespace of
  the node that started it, so the kernel killed it when the application exited.
- **Fix.** An executor holds a further lock until it has saved the snapshot. The last user's `leave`, and a failed `join`, wait for that
  lock. They then repeat whatever is missing, since the executor may belong to another container that has just ended: they start an executor
  to end an open session, and copy the pool themselves (`complete_pool_stop`). A fence and a rejoin do not wait.
- **Cost.** The last `leave` takes as long as the snapshot. So do `list` and `export` on a stopped rack, and the stop of an only node.
- **Test.** `test_application_in_a_pid_namespace_waits_for_the_snapshot`.
