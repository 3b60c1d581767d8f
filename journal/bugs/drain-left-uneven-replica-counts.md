# A drain left uneven replica counts

**Found by** restoring an exact expectation that a review reported as weakened.

**Symptom.** After the drain of one of four devices, the others held 7, 6 and 5 replicas.

**Cause.** The planner balanced heads and tails separately, and ignored the root, so one device could get every remainder.

**Fix.** With the lowest priority, it moves a tail or a member of the root if that evens out the totals and keeps the tails balanced.

**Test.** `MoveTest.DrainedDeviceStaysEmptyUntilItRestarts`.

**Cost.** A change of the devices can take additional moves.
