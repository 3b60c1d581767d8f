# A logout after a kill of the pool process loses a user's pool (open, D1)

- **Found by** a model-run review of the known issues, from which it had moved to the limits without a fix.
- **Symptom.** A user's pool process is killed, no command runs, and the user logs out. logind deletes the pool, and `up` exits with 3.
- **Cause.** The values exist only in memory, and the kill leaves no process that could copy them.
- **Why a kill of every holder has no fix.** Memory outlives its processes only as a file on a tmpfs or as System V memory. `RemoveIPC` deletes the user's System V memory
  and files in `/dev/shm`, logind unmounts `/run/user/UID`, and a user cannot mount a tmpfs that outlives the user's processes. So after a kill of
  every holder and a logout, the values survive only if each had reached a file on a disk, which is a `pool.file`. No code was tried.
- **Partial remedies, judged on paper.** A second process could hold the file and save it at the logout. That covers a kill of one process, but not of
  the session or its cgroup. A default `pool.file` for users would close the case, but a slow disk then fences nodes, and a power failure needs `restore`.
- **Partly fixable.** A second reader found that this argument does not cover the row's trigger, a single kill, which a second holder of the memory would survive.
- **Test.** `test_pool_of_a_killed_pool_process_survives_a_logout` is a strict expected failure again.
