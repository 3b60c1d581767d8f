# `down` marked a file as clean after its disk had failed writes

**Found by** the test of the operator's tools, a model-run test of 0.2.0.

**Symptom.** A thinly provisioned disk failed one write-back. `down` exited with 0, `up` accepted the file after
a reboot, and 121 of 200 values were gone.

**Cause.** Linux marks pages clean after a failed write-back. It reports the error to each description that was
open, but to a later one only until someone has seen it. `down` ignored the result of its first `fdatasync`,
and every later one used a new description and succeeded.

**Fix.** Whoever learns of the error records it in a witness in `/dev/shm`, which is named by the pool id. While
that exists nobody writes the clean mark, and `down` fails with the advice to export. The file still opens until
the reboot, so the export works. A node that leaves or is fenced asks its oldest description for errors
with `sync_file_range`, which covers an error that another program's `fsync` has seen first.

- A flag in the file could be lost by the same disk.
- Writing the pages again and carrying on is unsafe: the kernel may have dropped one, and read its old contents
  back. `restore` does write every page again, because it then verifies the index against the objects.
  Before, it would have verified the page cache and marked the disk as clean.

The in-use mark had the same fault. After its `fdatasync` had failed, or while that ran, another join found the
mark in the page cache and wrote to a file whose disk said "clean". The mark now has a pending form, which every
join synchronises itself.

`leave` now reports the error too, and `export` to a block device ends with `fdatasync`, which it lacked.

**Limits.** If another program's `fsync` sees the error and every node is then killed, nothing is left to report
it. A running rack does not notice the error, so it can read a dropped page's old contents. On
ext4, a dropped page instead gave `EIO`, which fenced its reader and failed `restore`. The test met that on a machine
that evicts idle pages, and now locks the file's pages in memory.

**Tests.** `test_disk_failures.py::test_down_reports_lost_writes_and_restore_repeats_them` and
`test_export_to_a_device_that_fails_writes_fails`, on a loop device whose backing store is full.

**Cost.** One system call for each leave. After a write error, every `down` fails until `restore` or a reboot.
