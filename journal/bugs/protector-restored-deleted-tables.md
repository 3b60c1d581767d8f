# The protector copied a deleted table back to the disk

**Found by** `CatalogTest.UnusedVersionsOfAMovingTagAreDeleted`, which failed once under the address sanitizer on busy cores.

**Symptom.** The node's files did not fall to the expected number within 60 s after a chain was closed. Of 16 processes
that repeated the test on 8 shared cores for 30 s, 3 stopped making progress after their last pull.

**Cause.** By the code: the protector keeps no chain open, and learns of a closed one only at its next step. Until then it
can copy the chain's tables from the pool to the disk, after the collector has deleted them. They then stayed until
another record was deleted.

**Fix.** The collector looks for unused tables again once the protector has dropped a closed chain.

**Test.** The same test, which shows the race only under load. With the fix, none of 16 such processes stalled in 45 s.

**Cost.** The disk thread lists the tables once more after a chain is closed.
