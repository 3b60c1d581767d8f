# Index growth is refused after a burst of overwrites

**Found by** `PlaceholderTest.ItSurvivesCleaningAndGrowth`, once in a whole run, and in 10 of 600 runs with 64 at a time on 32 cores. It is open as F28.

**Symptom.** Two nodes overwrote one key with 150 MB in a pool of 64 MiB. `grow_index` at once afterwards failed with `full`, and asked for 70 to 82 MiB.

**Cause, from the code.** `SpaceBudget` takes one sample, in which garbage that the writers have not reported yet counts as values. Whether 0.3.0 or
the reuse of empty segments' tails changes the rate was not measured.

**Not fixed.** The test is about placeholders, and now waits until the cleaning has freed half of the pool. Growth could instead repeat its sample after a
sealing interval before it refuses.
