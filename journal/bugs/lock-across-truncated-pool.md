# The pool after a truncated one granted an extended lock

**Found by** the test of the core's fixes.

**How it showed.** A rack's pool in memory was truncated or punched out while an application extended a lock. After `down` and `up`, a second application got the lock 1.2 to 1.4 s before the extension ended.

**Cause.** `AttachedNodes` waited for unknown extensions only if the file did not exist. For a file that it could not open as a pool, it did not wait at all.

**Fix.** A regular file without the magic number counts as missing. Waiting after every failed open would also have delayed pools of another format version.

**Test.** `test_acquire_lock_waits_for_the_extensions_of_the_racks_vanished_pool`, with `is_truncated`.

**Cost.** Giving up such a file takes 2 s longer.
