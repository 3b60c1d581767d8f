# A signal to the process group of `lock` reached its command up to three times

**Found by** the test of the operator's tools.

**How it showed.** After one `killpg` with a real-time signal, the command received three.

**Cause.** The client, the supervisor and the command share a process group. The first two forwarded their copies, because `siginfo` does not tell whom a signal was addressed to.

**Fix.** The supervisor has a child in the group that blocks every signal. A signal that is pending there too was sent to the group, so the supervisor drops its own copy, and the client's unless the command has left the group. It then replaces the child. The client forwards through a pipe, where its copy cannot merge with the supervisor's.

| Rejected option | Reason |
|---|---|
| Dropping a signal that both the client and the supervisor received | `pkill rackpool` would never reach the command |
| A process group for the command | It would take the terminal from the other commands of a pipeline |

**Tests.** `test_signal_to_the_process_group_reaches_the_command_once` and `test_signals_to_the_group_and_to_each_process_arrive_once`.

**Cost.** Each `lock` runs one more process, `/bin/cat`.

**Remains.** In doubt a signal is forwarded: if the group gets it again before the child is replaced, or if `/bin/cat` is missing. A signal that is sent to the client and to the supervisor separately arrives twice.
