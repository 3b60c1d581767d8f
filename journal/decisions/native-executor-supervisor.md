# The native executor is a child of the pool process

**Problem.** A killed or paused executor must cost at most 500 ms and no fence while its host runs. Without a standby, every node lost its lease. The watchdog was
a child that killed its parent. It needed `ptrace` for process 1, a progress file, and a second detector in each node.

| Option | Verdict |
|---|---|
| Leave the restart to systemd | 1 s, and nothing outside a unit |
| The watchdog becomes the next pool process | A killed foreground process would live on as an orphan, and systemd ends the whole unit with its main process |
| The pool process supervises an executor that has a kill timer | Chosen. The pid in `status`, the unit and `down` keep their meaning, and the executor is never process 1 |

**What stays.** If the pool process dies, the executor gives up its claim and exits, because its host may have no other process to confirm that. An executor that
is blocked in the kernel after SIGKILL still has its locks released from outside. Only SIGKILL leads to a replacement: a crash could repeat without end.

**Rejected on paper.** A kill timer in the parent too would end the service for good after a stall of the machine.
