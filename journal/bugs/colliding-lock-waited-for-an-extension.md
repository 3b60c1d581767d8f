# `rackpool lock` waited for the holder of another name

**Symptom.** While one command held a lock, `rackpool lock --timeout 0` of a name with the same 27 bits never returned.

**Cause.** The acquisition compared the names, but the wait for orphaned extensions compared only the fingerprints, and the holder kept extending.
The only test of colliding names through the command used a pool without names, where the acquisition already failed.

**Fix.** The wait compares the names too. **Test.** `test_migrated_pool_tells_colliding_lock_names_apart`.
