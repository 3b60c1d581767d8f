# A loss of two adjacent pages reset fencing tokens to 1

**Found by** the test of the core and the library, a model-run test.

**Symptom.** After a running pool lost 8 KiB, about one lock in seven got the token 1.

**Cause.** The replicas of a counter are 4,224 bytes apart, and each encodes zero as zero. Two lost replicas were a majority, so the repair
lowered the intact one.

**Fix.** Two zeros are no majority against a replica above 1. The lock fails with `corrupt`, and `restore` replaces the counter.
The same rule protects the epoch.

**Test.** `ReplicaTest.TwoLostReplicasDoNotResetTokenCounter`.

**Cost.** If tokens started at 0, as in a pool that release 0.2.0 created, one stray store into a counter that was never used now makes its locks fail too.
