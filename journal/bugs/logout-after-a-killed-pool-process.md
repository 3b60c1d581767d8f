# A logout after a kill of the pool process lost a user's pool (partly open, D1)

- **Found by** a model-run review of the known issues, from which it had moved to the limits without a fix.
- **Symptom.** A user's pool process is killed, no command runs, and the user logs out. logind deletes the pool, and `up` exits with 3.
- **Cause.** The values exist only in memory, and the kill leaves no process that could copy them.
- **Why a kill of every holder has no fix.** Memory outlives its processes only as a file on a tmpfs or as System V memory. `RemoveIPC` deletes the user's System V memory
  and files in `/dev/shm`, logind unmounts `/run/user/UID`, and a user cannot mount a tmpfs that outlives the user's processes. So after a kill of
  every holder and a logout, the values survive only if each had reached a file on a disk, which is a `pool.file`.
- **Fix for a kill of the writer.** A second reader found that this argument does not cover a single kill. [A holder](../decisions/pool-holder.md) now keeps the
  file open, and saves it at the deletion or at `SIGTERM`. It recreates the session record, which logind deletes too.
- **What stays.** `SIGKILL` for the holder as well, as for a whole cgroup. A default `pool.file` for users would close that case, but a slow disk then fences nodes,
  and a power failure needs `restore`.
- **A further reading** found two kinds of memory that the argument omits, and neither is a fix. logind spares another tmpfs, such as `/tmp` on some distributions, and a file that belongs to one of the
  user's subordinate ids. The first is a `pool.file` that the user can already name, and the second needs `/etc/subuid` and a setuid helper, so a machine may have neither. No other kernel object holds
  a file without a process: descriptors in a socket are collected with it, the descriptor store ends with the user's manager, and a key holds 1 MiB.
- **Cost.** One more process for a user's pool in memory.
- **Tests.** `test_pool_of_a_killed_pool_process_survives_a_logout` and `test_holder_saves_the_pool_without_a_command`;
  `test_pool_without_any_process_survives_a_logout` is a strict expected failure. `test_pool_that_was_deleted_at_logout_is_not_replaced` now kills the holder too.
