# A paused application used a pool file that was moved before `down`

**Found by** the work on [another fix](application-with-node-id-outlived-pool-file.md), which left this case open.

**Symptom.** With a lease of 20 s, the file was moved, and the rack replaced by `down` and `up`. A paused application then resumed, and read an old value.

**Cause.** `down` could not open the file to fence the application, and waited only for the default lease.

**Fix.** For a lease above 2 s, a start records the pool's id, device and inode in `nodes/pool.identity`. If the file is missing, `down` finds
it among the open descriptors in `/proc`, and fences its applications through that. Waiting for the recorded lease was rejected, since it can be an hour.

**Test.** `test_down_fences_an_application_whose_file_was_moved_during_a_long_lease`, which now also checks the port word.

**Cost.** One scan of `/proc` in that case. An earlier release's `down` leaves the record behind.

**Limits.** A rack that an earlier release started has no record, and `down` sees only the processes of its pid namespace.
