# The watchdog could not kill a container's first process

**Found by** the model-run test of the native back end.

**Symptom.** A hung pool process that was process 1 of its pid namespace was never replaced, and the rack stopped.

**Cause.** Linux drops a SIGKILL for such a process from inside its namespace, and reports success.

**Fix.** A thread of the watchdog attaches with `PTRACE_O_EXITKILL` and exits, so that the kernel sends the signal. The
watchdog dies with the namespace, so another process of that host, or the restarted container, ends the claim. For a process that
cannot die at all, see [unkillable-pool-process.md](unkillable-pool-process.md).

**Tests.** `test_standby_replaces_hung_pool_process_that_is_init`.

**Cost.** The container must permit `ptrace` between its own processes.
