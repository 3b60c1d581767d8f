# A restore dropped levels of the index without a report

**Found by** a model-run review.

**Symptom.** With both replicas of the level directory damaged, `restore` succeeded, and `check` found no problem.

**Cause.** Other losses leave a destroyed slot, which `check` counts. A dropped level leaves none, and the other levels may have no room for one.

**Fix.** The restore counts the values that the dropped segments reference, completes, and then fails with `corrupt` and that count.
It resets the directory last. The keys read as absent.

**Test.** `ARestoreCountsTheValuesOfLevelsWithoutADirectory`.
