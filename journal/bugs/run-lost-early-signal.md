# `run` lost a signal that arrived while runc ran

**Found by** the test of the operator's tools.

**How it showed.** After a SIGTERM during `runc start`, the command ran to its end and `run -t` exited with 0. Without `-t`, the same happened late in `runc run`.

**Cause.** Once runc had created the container, the signal was forwarded to its process 1, which discards every signal for which it has no handler.

**Fix.** A fatal signal that precedes the exit of the last runc command is forwarded only if the command already catches, blocks or ignores it. Otherwise `run` ends the container and exits with 128 + N, and it does not call `runc start`. Later signals are only forwarded, as before: `/proc` does not show a process that waits in `sigwait` as blocking them.

**Test.** `test_signal_before_the_exit_of_runc_is_not_lost`.

**Cost.** None measured.
