# Other tenants' `MGET`s make a tenant's `MGET` wait, and reply `TRYAGAIN`

**Found by** the model-run test of the fixes for the gateway. **The fix is open** (F25). It remains from
[the isolation of snapshots](../decisions/tenant-isolation-of-snapshots.md) (0fb27e07). Release 0.3.0 waits too, for 9.7 s, but returns the values.

**Promise.** No tenant's call makes another tenant wait.

**How it showed.** Nine tenants each read 5,000 keys and one counter that changed every 20 ms, over round trips of 5 ms. One of them completed 8 `MGET`s in 25 s,
of which 1 or 2 replied `TRYAGAIN` after 5 s. If the others' `MGET`s omitted their own counters, it completed 21, each in at most 1.6 s.

**Cause.** The rack has one reservation word, and `KeyReservation::try_reserve` fails while any tenant holds it. Waiters have no order. The snapshot's new deadline
turns the wait into an error. Starving writers need the same word.

**Fix idea, not tried.** Several reservation words, selected by tenant.

**Test:** `KnownIsolationIssueTest.TenantReservesKeysWhileAnotherTenantHoldsAReservation`, an expected failure. It shows the cause in the simulator,
because the `TRYAGAIN` of the load depends on a race.
