# A promoted tail kept the memory that its own repair needed

**Found by** one failure of `test_pool_becomes_redundant_after_a_restart_of_one_device` on a loaded machine.

**Symptom.** Three devices shared a tmpfs with 4 MiB to spare. After a restart of one, a shard kept one copy for the test's 60 s: its new tail needed 34.2 MiB, and
9.9 were available.

**Cause.** A tail has the memory of all its segments. As a head, it released the free ones only once it was redundant again, or after a shortage in its own process.
Two devices allocated tails at once. If the device of that head won, only the others saw a shortage.

**Fix.** A tail releases its free segments as soon as it becomes the head. **Cost:** its claims allocate their segments during the repair, as they do afterwards.

**Test.** `ReplicaWaitsTest.PromotedTailReleasesFreeSegmentsBeforeItsRepair`.
