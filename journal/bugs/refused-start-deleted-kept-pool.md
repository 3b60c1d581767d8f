# A refused start deleted a kept pool

**Found by** the test of the operator's tools.

**Symptom.** An `up` that waited for `down --keep-pool` or another `up`, and was then refused, deleted the pool in memory.

**Cause.** `up` and `pool` decided whether the pool was theirs to delete before they took the rack's lock.

**Fix.** All three starting commands run inside a `RackChange`, which takes the lock first, saves the entries that name the pool, and
records what the command itself creates. Its rollback deletes only that. Reading the old flag under the lock would have fixed this case,
but not the others in which a failed command left a changed directory. `lock_rack` also retries if the previous holder removed the
directory, because the waiter otherwise held the lock of a deleted inode.

**Test.** `test_rack_directory.py`: `test_refused_start_that_waited_for_down_keeps_the_pool` and
`test_start_that_fails_late_restores_the_location`.

**Cost.** A detached `node` or `pool` that is not ready after 20 s is now stopped, instead of continuing after its command has failed.
