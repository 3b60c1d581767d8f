# A stopped uptime made values expire early

**Found by** the simulator in the check of release 0.3.0, which listed it as F22 for the timekeeper. A model-run review of the design showed it for
every writer.

**Symptom.** After a pause of 300 ms with a stopped uptime, as in a virtual machine, a value of 500 ms was absent after 400 ms.

**Cause.** Writers and readers extrapolated the pool's time by their own uptimes.

**Fix.** Both use only [results of the executor](../decisions/executor-clock.md).

**Tests.** `ExpiryTest.NoValueExpiresEarlyAfterANodesUptimeStopped` and `NoValueExpiresEarlyAfterTheExecutorsUptimeStopped`,
`TimeFailoverTest.ATailFollowsAHeadWhoseUptimeStopped`, `models/pool_time.pml`.

**Cost.** One request for each `compute_expiry`. A stop of the executor's uptime makes values late by as much.
