# A confirmed tree refetched only from its first repository

**Found by** the test of lazily started containers.

**How it showed.** A container of `production/app` got `EIO` after an eviction, because `staging/app`, from which the tree had started lazily, was
deleted.

**Cause.** A refetch looked its sources up by the provisional id, which only the record of the first repository has.

**Fix.** A confirmed layer is found by the diffID that it claims, and refetches by that. A lease on a confirmed tree keeps the records of its claimed
chain, as a lease on that chain does.

**Cost.** None.

**Test.** `LazyStartFaultTest.ConfirmedTreeRefetchesFromEachRepositoryOfItsImage` and `LazyStartEquivalenceTest`.
