# `down` and `remove` missed processes that list no mount

**Found by** a model-run review, which listed it as a known issue.

**Symptom.** `down` did not count a container that had called `pivot_root` and unmounted its old root. `remove` unmounted a
volume whose only process had ended its main thread.

**Cause.** Both read `/proc/PID/mounts`, which in these cases lacks the mount or is empty.

**Fix.** A task's first process is also recognised by its shim and its cgroup. The mounts of a process are read through a
live thread.

**Tests.** `test_down_finds_container_that_does_not_list_its_root` and
`test_volume_outlives_remove_after_its_main_thread_has_exited`.

**Cost.** One more `readlink` for each process in these scans.
