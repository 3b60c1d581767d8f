# A grown rack renewed its leases on each tick

**Known as** F20, from a model's reading of the code for `resize`.

**Symptom.** After `resize` from at most 64 nodes to far more, every node still made two round trips in each tick.

**Cause.** `LeaseTiming` and the idle timeout of segments used the node count of the pool's creation.

**Fix.** Both use the count that the node polls with each renewal. The agent changes its timing between two iterations. The ticker learns the count in its next scan,
long before a deferred record of at most 500 ms exceeds the old limit of 1 s.

**Cost.** Such a rack now has a large rack's deadlines: 1.125 s for a silent node, and 1.5 s for an open section. A link keeps the node count of its join for pacing, and the pool keeps its tick.

**Test.** `MembershipTest.NodeOfAGrownRackRenewsLessOftenThanEachTick`, which was the expected failure.
