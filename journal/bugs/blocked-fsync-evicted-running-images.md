# While an fsync blocked, a node evicted the images of running containers first

**Found by** a run of `.ci/run`, in `test_finished_jobs_do_not_displace_a_running_container`.

**Symptom.** A running container's image kept 44.8% of its bytes, and a finished job's image was to be evicted instead.

**Cause.** One thread renewed the protection of running images and synchronised the image records. A running image ranks as used
2 s before the last renewal, so a delay of a few seconds ranks it below every later job. A blocked `fsync` gives
that result: 44.7%. It was probably not the cause in that run; see the remainder.

**Fix.** `Maintenance` has one thread for the pool and one for the disk.

**Test.** `test_blocked_fsync_does_not_end_the_protection_of_a_running_container`.

**Cost.** One more thread, which wakes once a second, in a node that has used an image.

**Remainder.** After this fix, the first test failed once more in the same way, again beside a build and tests with large images. The cause is
unknown. With a log of each step, it passed 96 times with 32 racks at once and 233 times beside the system tests. The running image then led by at least
about 1.2 s. By the code, a delay of the protector or of the mount's idle check would explain the failure. So would slow ticks, because
`protect_segment` converts the age of 2 s to nominal ticks. None of these was observed.

The first test still runs beside that load, and is expected to fail sometimes. Moving it away from the load was tried, and a review rejected that as a weaker
test. The new test has the `deadline` mark, and must pass.

By the code, the pool's thread still waits for the disk when it copies a new layer's table, without an `fsync`, and when
it lists the images while a pull replaces a durable record.
