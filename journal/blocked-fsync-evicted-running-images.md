# While an fsync blocked, a node evicted the images of running containers first

**Found by** a run of `.ci/run`, in `test_finished_jobs_do_not_displace_a_running_container`.

**Symptom.** A running container's image kept 44.8% of its bytes, and a finished job's image was to be evicted instead.

**Cause.** One thread renewed the protection of running images and synchronised the image records. A running image ranks as used
2 s before the last renewal, so a delay of a few seconds ranks it below every later job. That run's log does not show the `fsync`,
but it ran beside a build and tests with large images, and a blocked `fsync` gives the same result: 44.7%.

**Fix.** `Maintenance` has one thread for the pool and one for the disk.

**Test.** `test_blocked_fsync_does_not_end_the_protection_of_a_running_container`. The test that failed is unchanged.

**Cost.** One more thread, which wakes once a second, in a node that has used an image.

**Remainder.** By the code, the pool's thread still waits for the disk when it copies a new layer's table, without an `fsync`, and when
it lists the images while a pull replaces a durable record.
