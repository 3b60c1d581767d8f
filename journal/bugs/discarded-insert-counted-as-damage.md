# A discarded insert counted as damage

**Found by** the simulator, with seed 940059418, the only failure of 100,000 new seeds.

**How it showed.** `check` reported a damaged tentative slot in an undamaged native pool.

**Cause.** A node was detached between the two steps of an insert. Its put failed with `fenced`, and so overwrote its object with a filler, which
still reaches a native pool. The tentative slot stayed until the rollback, and `has_invalid_reference` expected an object behind it. Lookups that
verify a bucket call the same function.

**Fix.** A tentative slot may also point at a filler, as long as its segment has not been closed since.

**Option.** Writing no filler after a detachment would leave more objects of failed puts for `restore` to find.

**Cost.** None on a path without a tentative slot.

**Test.** That seed in `tests/simulator/regression_seeds.txt`.
