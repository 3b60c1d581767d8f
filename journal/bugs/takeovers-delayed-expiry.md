# Each change of the timekeeper set the pool's time back

**Found by** the model-run tests of the core library.

**Symptom.** Two hosts joined in turn. After 2,997 joins, a value was readable 2.99 s too long. With a link delay of 60 ms, 30 restarts made it 2.15 s.

**Cause.** A takeover by the wall clock lost a millisecond to rounding, and one from the lower bound lost a round trip.

**Fix.** Nodes no longer [keep the time](../decisions/executor-clock.md). The executor's offsets are in nanoseconds.

**Tests.** `ExpiryTest.JoinsOnSlowLinksDelayNoExpiry`, `TimeFailoverTest.AThousandChangesOfTheHeadDelayNoExpiryByASecond`.

**Cost.** One request for each `compute_expiry`.
