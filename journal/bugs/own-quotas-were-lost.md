# Damage and exports lost a tenant's own quota

**Found by** a model-run review of `decisions/own-quotas.md`.

**Symptom.** One damaged word of the tenant table made the pool's limit apply again, without a report. An import into a new pool had no own quotas.

**Cause.** Three words of the table were the only copy, and the table has hashes of the pool's seed instead of names.

**Fix.** `rackpool quota` also saves a value of a reserved tenant, whose key is the tenant's name. Writers still read only the table. A damaged word of a
quota now counts as a damaged entry, so it is reported and starts a recount, and a recount stores each quota that differs from its record. `restore`
requests one. An export of all tenants has the records, and `import` applies and lists them. The export's format is unchanged.

A quota has no record if 0.3.0 has set it, or if the pool was full then. An export finds its name among the values and tokens, and otherwise says how
many quotas it lacks. Damage to such a quota is reported, but not repaired.

**What remains.** From the damage until the recount, the pool's limit applies and lost counts admit writes. The counts and limits are then unknown for
all tenants of the bucket, so the only alternative is to refuse the writes of tenants that are within their quotas.

**Cost.** One key for each own quota, and one recount in the background after a `restore`.

**Tests.** `TenantCountTest.ADamagedOwnQuotaIsRestoredFromItsRecord` and `test_import_restores_own_quotas`.
