# Other tenants' `MGET`s make a tenant's `MGET` wait, and reply `TRYAGAIN`

**Found by** the model-run test of the fixes for the gateway. It was F25, and remained from
[the isolation of snapshots](../decisions/tenant-isolation-of-snapshots.md) (0fb27e07). Release 0.3.0 waits too, for 9.7 s, but returns the values.

**Promise.** No tenant's call makes another tenant wait.

**How it showed.** Nine tenants each read 5,000 keys and one counter that changed every 20 ms, over round trips of 5 ms. One of them completed 8 `MGET`s in 25 s,
of which 1 or 2 replied `TRYAGAIN` after 5 s. If the others' `MGET`s omitted their own counters, it completed 21, each in at most 1.6 s.

**Cause.** The rack has one reservation word, and `KeyReservation::try_reserve` fails while any tenant holds it. Waiters have no order. The snapshot's new deadline
turns the wait into an error. Starving writers need the same word.

**Fix.** There are 12 slots, each with a word and a key filter, and a tenant takes any free one. Slot 0 is the word of release 0.3.0. The others are in the root
extension, and a node polls them only from a count in the fence signal until all are zero, so a rack without concurrent reservations renews its leases as before.
A claim now stores its filter by chained compare-exchanges, so the loser of a race no longer damages the winner's.

Other tenants' erases can avoid the stripes of only one tenant in each erase group. So there are 8 groups instead of 3, selected by the signature, and two
reservations of all erases in one group still exclude each other.

| Option | Why not |
|---|---|
| One slot for each group of tenants | With 12 groups, half of nine tenants still share theirs |
| Poll all slots in each renewal | 11 more loads for each node and tick, also at 1,000 nodes |

**Measured** on two cores: nine tenants each read 3,000 keys and a counter that changed every 20 ms, for 15 s, over links delayed by 5 ms.

| | `MGET`s for each tenant | Slowest |
|---|---|---|
| Before | 11 to 19 | 3.4 s |
| After | 41 to 42 | 0.5 s |

**Left.** A reservation still waits for a thirteenth tenant's, for one with the same signature (1 in 2,002), for one of several tenants, and in that one case of erases
(1 in 8). A node of 0.3.0 obeys only slot 0.

**Cost.** A snapshot with an absent key loads 448 more bytes of stripes.

**Tests:** `TenantIsolationTest.TenantReservesKeysWhileAnotherTenantHoldsAReservation` and `EachSlotDelaysOnlyItsOwnKeyUntilItsRelease`.
