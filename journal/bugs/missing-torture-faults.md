# A short torture run could end without one of its faults

**Found by** a whole test run, in which both cases of `test_large_caches_have_no_mismatch_without_wild_stores` failed.

**How it showed.** Every check was `ok`, and the run failed with "Never injected: pause". Seeds 4001668137 and 3580039265 do the same on 0.2.0.

**Cause.** The times of single faults are random, and a rack of four nodes often has no victim to spare. Five seconds could then pass with only two of three kinds.

**Fix.** After its duration, the schedule continues for up to 20 s until it has injected each kind once. The test is unchanged; a longer duration would only have made the failure rarer.

**Test.** That test. Both seeds now pass, as does a run of 1 s.

**Cost.** A short run can take a few seconds longer.
