# A raised timeout, and a timer without a test

**Found by** the review of the journal, a model-run test.

**Symptom.** The tests of a takeover from a starved loader allowed 20 s since a3171e8, where 2 s had been the bound. The simulator's spin timer had no test.

**Cause.** That commit raised the timeout together with its fix of the waiter's simulated wake-ups, which alone is enough.

**Fix.** Both takeover tests have 2 s again. They take 0.4 and 0.6 s.

**Tests.** `StarvedLoaderTest` and `SpinTimerDeathTest`.

**Cost.** 3 s of test time.
