# A file with lost writes was accepted after a remount

**Found by** the test of the rack directory's fixes, a model-run test.

**Symptom.** `down` reported failed writes. After the file system was mounted again in the same boot, `up` served the
file without a warning, and 121 of 200 values read as `corrupt`.

**Cause.** A file that is marked as in use was trusted for the whole boot, although its unwritten pages existed only in
the page cache.

**Fix.** The first stop after a write error records a hash of the whole pool in `/dev/shm`. Until the next writer starts,
each open compares the file with it, and refuses a file that differs. Refusing every such file was rejected: `export`
after `down` needs `up`, and on the native back end always needs the pool process.

**Remains.** A page that is evicted while the rack runs, or after all its processes were killed and before `down`, is
not noticed.

**Test.** `test_disk_failures.py::test_file_is_refused_once_its_unwritten_pages_are_lost`.

**Cost.** One `access` call for each open. After a write error, a stop and a start each read the whole file.
