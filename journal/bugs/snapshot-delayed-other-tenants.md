# A snapshot delayed other tenants' writes

**Found by** the test of the gateway, a model-run test.

**Symptom.** Beside one tenant's `MGET` of absent keys, each `DEL` of another tenant took 1 s. Beside an `MGET` and `MSET` of the same keys,
its `MSET`s waited too.

**Cause.** The counts that validate a batch were shared by all tenants, so a reader that starved had to stop all erases or all atomic publishes
of the rack.

**Fix.** [Counts for each tenant](../decisions/tenant-isolation-of-snapshots.md). The reservation and the pause now name their tenants.

**Cost.** One more atomic addition for each batch of erases and each atomic publish, in the same request.

**Tests.** `SnapshotIsolationTest`.
