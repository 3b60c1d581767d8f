# `sudo down --keep-pool` left a user's pool in `/dev/shm`

**Found by** the model-run test of the services' fixes.

**Symptom.** The command printed no warning, and the user's logout deleted the values.

**Cause.** Only the owner moved a pool, since the copy would otherwise belong to root.

**Fix.** Root takes the owner's effective user and group ids for the move, in both directions.

**Tests.** `test_root_moves_the_pool_as_its_owner`.

**Cost.** That of the [move](pool-deleted-at-logout.md).
