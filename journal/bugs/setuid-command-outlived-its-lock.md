# Under `--no-trace`, a setuid command outlives its lock

**Found by** the test of the locks' and registries' fixes. An unprivileged `rackpool lock --no-trace` ran a program
that changed its real uid, as `sudo` does. After the node's death, it ran beside the next holder's command, and
`lock` reported nothing until it ended.

**Cause.** `kill` fails with `EPERM`, and the client then waited for the process.

**Fix, in part.** `lock` exits with 4 and names the children that it cannot kill. The overlap remains: an
unprivileged process could kill them only through a delegated cgroup, and forbidding the change of uid would
remove the purpose of `--no-trace`.

**Tests.** `test_lost_lock_reports_a_command_that_it_cannot_kill`, and the expected failure
`test_command_of_another_uid_dies_before_the_next_holder`.

**Cost.** None.
