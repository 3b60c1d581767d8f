# Three ways in which a key quota miscounts

**Found by** the model-run tests of plain use (V4) and of values (V5, V6). **The fixes are open,** and none of the ideas was tried. The tests are expected failures
in `KnownQuotaIssueTest`, in virtual time.

## V4: expired keys exhaust a quota

A tenant with `quota --keys 1000` set 200 distinct keys a second with a time to live of 1 s, and never read them. On three devices with an index for 2^22 keys,
about half of the writes were refused. Four devices with the default index refused 34%, one device with an index for 16M keys 13%, and one with the default none.
The last key was freed up to 20 s after the last write.

The sweep reads the whole index at a tenth of a thread's time, and accelerates only if one step finds 64 expired values, a density that a small tenant never
reaches. A refusal neither accelerates the sweep nor waits for it; a fix would do both. **Test:** `ExpiredKeysDoNotCountAgainstTheQuota`.

## V5: a running node ignores a lowered quota

An application saved one key, the operator ran `quota --keys 100`, and 5 s later the application inserted 1,123 to 1,409 keys, where 112 are allowed.

A node refreshes a tenant's `may_insert` and `key_budget` only when it flushes that tenant's changes, so an idle account keeps the budget of the earlier limit.
The excess grows with `index_capacity`, and each node has its own. An account that `is_outdated` could be reloaded before it admits a write, or `set_own_quota`
could raise a signal and wait for a grace period. **Test:** `LoweredKeyQuotaAppliesToANodeThatHasWritten`.

## V6: many larger tenants displace a tenant's count

A pool was resized from 16,384 to 1,000,000 keys, and had 1,000 writing tenants of 500 keys. Tenants with a quota of 100 reached 600 keys. Beside 20 tenants they had 100.

The tenant table has `index_capacity` / 32 entries, at most 8,192, and does not grow. A tenant without an entry replaces the one with the smallest share of the
pool, and a recount keeps a bucket's eight largest. Neither considers own quotas, so a small tenant's count keeps returning to zero. Entries could be ranked by
their share of the tenant's own limit. **Test:** `OwnQuotaHoldsBesideMoreTenantsThanTheTableHas`.
