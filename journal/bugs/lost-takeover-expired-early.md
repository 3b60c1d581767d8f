# A node that lost the election of the timekeeper wrote values that expired early

**Found by** the model-run test of the core library.

**Symptom.** With round trips of 60 ms and a timekeeper that was paused for 0.6 s, a value of 700 ms was absent after 650 ms.

**Cause.** The loser of the time word still stored its offsets, read them back as exact, and lowered its upper bound below the pool's time.

**Fix.** There is no election and no bound in an expiry time: `compute_expiry` [asks the executor](../decisions/executor-clock.md).

**Test.** `ExpiryTest.NoValueExpiresEarlyAfterANodesUptimeStopped`, whose mutant `compute_expiry_from_estimate` uses a bound again.

**Cost.** One request for each `compute_expiry`.
