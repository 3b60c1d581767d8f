# Descendants outlived a killed supervisor after a nested lock, or with `--no-trace`

**Found by** the test of the library, and the review of the journal.

**Symptom.** A background process ran beside the next holder after the supervisor was killed, if it had been started under an
inner `rackpool lock` that had finished, or if the lock had `--no-trace`.

**Cause.** The inner supervisor detached its background processes, and the outer one had never traced them. With `--no-trace`,
only the command itself had a parent-death signal, and the client just exited.

**Fix.** A supervisor that is itself traced releases its lock, sends the exit code to its client through a pipe, and keeps
tracing until its own tracer has detached. The outer supervisor's death thus kills it, and its death kills the rest. With
`--no-trace`, the client is a subreaper too, and kills all its children but those that it had before it forked.

Rejected: letting the outer supervisor seize the released processes. They are untraced in between, and can fork meanwhile.

**Tests.** `test_outer_lock_kills_the_background_process_of_a_nested_lock` and
`test_untraced_descendants_die_with_the_supervisor`, in `test_lock_supervision.py`.

**Cost.** The inner supervisor's process remains while the outer command and such a background process both run.

**What remains.** With `--no-trace`, nothing kills the descendants if both processes are stopped or killed: only a tracer, a
pid namespace or a cgroup could (`lock-command.md`). After `job & exec rackpool lock --no-trace`, the client also kills
the orphans of `job` if the supervisor is killed, since it cannot tell them from the command's.
