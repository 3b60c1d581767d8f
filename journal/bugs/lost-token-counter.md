# A loss of three adjacent pages reset fencing tokens to 1

**Found by** the test of clients' histories, a model-run test.

**Symptom.** After a running pool lost 12 KiB, up to 240 calls of `acquire_lock` returned the tokens 1, 2 and so on, until the node noticed
that its epoch was lost too.

**Cause.** Three zero replicas agree with each other, so `lost-counter-replicas.md` did not cover them.

**Fix.** Tokens start at the clock, so a zero counter makes the lock fail with `corrupt`. The simulator's pools now start every token
counter above zero, as `create_pool` does.

**Test.** `ControlWordTest.LossOfEveryReplicaDoesNotResetTokenCounter`.

**Cost.** None. In a pool that release 0.2.0 created, zero is a valid counter, so the bug remains there.
