# `compute_expiry` succeeded on a fenced session

**Found by** reading the code, and reproduced by the model-run test of the core library.

**Symptom.** Every other call of the session failed with `fenced`.

**Cause.** It checked the port only while it had no bound of the time.

**Fix.** It is [a request to the executor](../decisions/executor-clock.md), which a detached port cannot make.

**Test.** `TimeRequestTest.AFencedSessionComputesNoExpiry`.

**Cost.** That request.
