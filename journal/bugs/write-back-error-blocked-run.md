# One failed write-back made every `rackpool run` fail

**Found by** the model-run test of images.

**Symptom.** After the write-back of an unrelated file had failed on the rack directory's file system, every `run` exited
with `mount overlayfs ...: Input/output error`, until someone called `syncfs`. In a container that was already running,
`fsync` returned the unrelated error.

**Cause.** The container's overlay has the option `volatile`. The kernel refuses that while the upper file system has an
error that no `syncfs` has reported, and returns any later error of that file system from each `fsync`.

**Fix.** If the mount fails, `run` repeats it without `volatile`. It does not call `syncfs`, which would hide the error from
the program whose data was lost.

The error from `fsync` in a running container remains. A build that never uses `volatile` removed it, but then the end of
each container synchronises the whole file system, including the layer that is about to be deleted. In three runs on ext4
on a loop device:

| | With `volatile` | Without |
|---|---|---|
| Disk writes for a container that writes 128 MiB and exits | 0 MiB | 128 MiB |
| A container that runs `dd conv=fsync` 200 times | 0.44 to 0.50 s | 0.76 to 1.02 s |

The error loses no data, and only a failing disk causes it, so `volatile` stays.

**Test.** `test_container_starts_after_a_failed_write_back`.
`test_fsync_in_a_running_container_ignores_an_unrelated_write_back_error` is expected to fail.

**Cost.** Until the next `syncfs` of that file system, new containers have the costs of the last column.
