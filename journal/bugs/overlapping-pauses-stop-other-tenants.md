# A dozen tenants' `MGET`s pause the `MSET`s of every other tenant

**Found by** the model-run test of the fixes for the gateway. It was F26, and remained from
[the isolation of snapshots](../decisions/tenant-isolation-of-snapshots.md) (0fb27e07). In release 0.3.0, by its code, every pause stops all tenants.

**Promise.** No tenant's call makes another tenant wait. The decision record admits the union of signatures, but has no argument that it is forced. The manual's
figure of about one other tenant in 2,000 holds only for a single pause.

**How it showed.** Twelve tenants each ran `MGET` of 10,000 keys over round trips of 5 ms, beside their own `MSET`s. All four tenants that only wrote waited
0.5 to 1.4 s for an `MSET` on a fast node, while their `SET`s took at most 0.12 s. With the same load in one tenant, the slowest `MSET` took 0.09 s.

**Cause.** `pause_transactions` adds each tenant's 5 of 14 bits to the one pause word, and none is removed until the longest pause ends. Four tenants set about
12 bits, which contain 40% of all signatures.

**Fix.** The signature selects one of 24 groups, each with a pause word and 14 commit stripes. Separate pause words alone would have starved the readers instead:
beside a dozen paused tenants, no writer could avoid their stripes. A batch of several tenants, and one beside a writer of 0.3.0, still use the shared word.

**Measured** on two cores, with nine tenants' `MGET`s of 3,000 keys over links delayed by 5 ms: the slowest `MSET` of four other tenants fell from 0.17 s to 0.03 s.

**Left.** By calculation, about 1% of the tenants still wait beside twelve paused ones, of which 0.6% share a signature with one.

**Cost.** An atomic publish loads one more line for each group of its tenants, in the same round trip.

**Tests:** `TenantIsolationTest.PausesOfManyTenantsDelayNoAtomicPublishOfAnother`, and `SnapshotIsolationTest.PausesOfManyTenantsStarveNoReaderAndDelayNoOtherTenant`.
