# `rackpool lock` did not behave like its command

**Found by** the test of users' reports, and the test of the library.

| Symptom | Cause | Fix |
|---|---|---|
| After a terminal's hangup, the command kept running and kept the lock | Every signal from the kernel counted as sent to the whole process group, but a hangup reaches only the session leader | The leader forwards it, and then SIGCONT |
| SIGUSR1 or SIGALRM killed the command | Only four signals were forwarded | All are, apart from those of job control and SIGPIPE |
| A background process whose main thread had exited kept the lock held | The release waited until every thread was detached, and a zombie never stops | Threads are detached when they exit. The lock is released first. For a thread in uninterruptible sleep the client waits 1 s, and the supervisor finishes alone |
| A paused client kept its lock for ever | The supervisor checked only that the client exists | It asks for no extension while the client is stopped, unless job control has stopped the whole group |
| Background processes were killed after `exit 255`, or after a SIGHUP under `nohup` | Codes above 128 counted as signals, and a blocked signal is queued even if it is ignored | The wait status decides, and an ignored signal does not count. Nor does SIGHUP, SIGINT or SIGQUIT if the command later succeeds |

Rejected: a heartbeat from the client. A starved client would lose its lock, while the state in `/proc` shows only real stops.

**Tests.** `test_lock_supervision.py` has one for each row.

**Cost.** A traced thread also stops at each exec and at its exit.

**What remains.** A signal that a process sends to the whole group reaches the command up to three times. The supervisor cannot
tell it from one that was sent to both of our processes by name, and losing that one would be worse.
