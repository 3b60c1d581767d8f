# A signal to both processes of `lock` reached the command twice

**Cause.** `pkill rackpool` signals the client and the supervisor, and each forwarded its copy. Of several signals to the group that
were pending together, only the first was recognised as such.

**Fix.** `SignalDeduplicator` drops a copy if the last forwarded signal has the same number and sender, came through the other process,
and is under 1 s old. It counts the client's due copies of signals to the group.

**Tests.** `test_signal_to_both_lock_processes_reaches_the_command_once`, `test_repeated_signals_to_the_group_arrive_once_each`.
