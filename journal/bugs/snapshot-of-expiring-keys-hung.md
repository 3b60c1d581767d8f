# A snapshot of expiring keys hung

**Found by** the test of the gateway, a model-run test.

**Symptom.** An `MGET` of 30,000 keys with times to live of 1 to 61 s took a minute, and stopped its event loop.

**Cause.** Each pass erased the values that had expired since the previous one, so no two passes were equal. Those erases then waited for
the snapshot's own reservation, which lengthened the passes and thereby the next reservation. The loop had no timeout.

**Fix.** Values that expire after the first pass are erased [only after the valid one](slow-snapshot-returned-an-expired-value.md). The snapshot shares its
`KeyReservation` with its session's erases, and loads the stripes after those. If other erases keep failing it, it reserves all erases of
its tenant. In the gateway it ends with `TRYAGAIN` after 5 s.

**Cost.** Three passes instead of two if any value has expired. [The durations](../decisions/tenant-isolation-of-snapshots.md#cost).

**Test.** `SnapshotIsolationTest.KeysThatKeepExpiringAtMostDoubleItsDuration`.
