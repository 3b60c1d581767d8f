# An application got no error for a snapshot that met a full disk

- **Found by** a model-run review of the known issues, from which it had moved to the limits without a fix.
- **Symptom.** An application was the last user of a pool in memory, and the disk was full. `leave` returned, and a reboot lost every value.
- **Cause.** Only the executor learnt of the failure, and `leave` had no result.
- **Fix.** The last `leave` repeats a save that has failed, and returns its error. The values are still in memory then, and `down --keep-pool`
  saves them once there is space. A node logs the error.
- **Not done.** No disk space is reserved. A pool may be larger than its disk while its contents fit, so a reservation could only be
  optional, and every running pool would occupy its full size on the disk. A `pool.file` is that option.
- **Cost.** `Node::leave` returns a `Status` and `rackpool_leave` a code. Source code stays valid, but the SONAME changes.
- **Test.** `test_leave_reports_a_snapshot_that_meets_a_full_disk`.
