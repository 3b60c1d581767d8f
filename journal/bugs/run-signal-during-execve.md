# A signal during a slow `execve` made `run` exit with 2

**Found by** a model-run test of the fixes to the operator's tools.

**Symptom.** The container's program was evicted, and the registry was slow. After a SIGTERM, `run` exited with 2 and no message.

**Cause.** runc exits before its init process has finished `execve`. `run` forwarded the signal to that process, whose Go runtime cannot die of
a signal as process 1, and exits with 2.

**Fix.** A fatal signal ends the container with 128 + N for as long as process 1 is runc's init process.

**Test.** `test_container_processes.py::test_signal_during_a_blocked_execve_ends_the_container`.

**Cost.** One read of `/proc/PID/comm` for each fatal signal.

**Limit.** After `execve`, the kernel discards a signal for which process 1 has no handler yet, as before.
