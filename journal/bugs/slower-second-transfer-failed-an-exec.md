# An uncontended `EXEC` replied `TRYAGAIN` if its second transfer was slower

**Found by** one failure of `test_uncontended_exec_commits_after_a_long_transfer[expiring]` in CI, at 25 to 40% steal time. Its output is lost, so this cause is
inferred. The test passed 10 of 10 runs beside a real-time process that took 40 to 60% of its cores, since that slows both transfers alike. Release 0.3.0 has no commit deadline.

**Cause.** The first attempt at a value that expires has 100 ms to commit. After a transfer of over 5 s, one more attempt followed, with twice the first's duration.

**Fix.** That last attempt has 60 s, or half of the shortest time to live if that is less.

**Test:** `test_exec_commits_although_its_second_transfer_is_slower`, which triples the link's delay after the first transfer.
