# The resize of a pool file cut a lock's extension short

**Found by** the history check.

**Symptom.** After `down`, moving the pool file aside and `up`, a second application got a lock during the first one's extension.

**Cause.** `down` waited for extended locks only if it deleted the pool or found it missing.

**Fix.** It also waits when it gives up a pool file that stays, even if no application is attached any more.

**Test.** `test_down_with_pool_file.py`: `test_down_waits_for_the_extensions_of_a_pool_file`.

**Cost.** `down` reads the file's lock table, and takes 1.5 s longer by default if a lock is extended.
