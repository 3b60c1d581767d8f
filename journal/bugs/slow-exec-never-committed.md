# An uncontended `EXEC` on a slow link never committed

**Found by** the review of the gateway's fixes, a model-run test. [The commit deadline](batched-commands-outlived-their-checks.md) caused it, after 0.3.0.

**Symptom.** With round trips of 6 ms, an `EXEC` of 60 `SET`s of 1 MiB with `EX 3600` always replied `TRYAGAIN`. On a slower link, so did one without `EX`.

**Cause.** The transfer of the values counts against the commit deadline. That grew from 100 ms by a factor of four, and the limit of 5 s ended the
call before it was long enough.

**Fix.** After a miss, the timeout is at least twice the attempt's duration, or half of the shortest time to live if that is less. One such attempt
is made even after the 5 s. A first timeout of an eighth of the time to live would let any wait shorten a long-lived value's life.

**Cost.** Such a transaction stores its values twice: the example takes 8 s, and took 4.9 s in 0.3.0. One whose transfer takes over 5 s and over
half of its shortest time to live still gets `TRYAGAIN`.

**Test.** `test_uncontended_exec_commits_after_a_long_transfer`.
