# A `SET` with a time to live could fail the plain `SET`s of its batch

**Found by** a model-run review of the gateway's commit deadlines. Release 0.3.0 does not have it.

**How it showed.** While the pool process is of release 0.3.0, `compute_expiry` fails. Every `SET` of the same batch, from any connection of the tenant, got that error.

**Cause.** `WriteBatch::put_values` gave the error of one conversion to all writes.

**Fix.** It writes those without a time to live, in their order.

**Test:** `InterleavingTest.MissingClockFailsOnlyTheSetsWithATimeToLive`.
