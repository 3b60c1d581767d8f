# Three ways in which a key quota miscounts

**Found by** the model-run tests of plain use (V4) and of values (V5, V6). All three are fixed. The tests are in `OwnQuotaTest`, in virtual time,
and the three scripts of the finds pass.

## V4: expired keys exhaust a quota

A tenant with `quota --keys 1000` set 200 distinct keys a second with a time to live of 1 s, and never read them. On three devices with an index for 2^22 keys,
about half of the writes were refused. Four devices with the default index refused 34%, one device with an index for 16M keys 13%, and one with the default none.
The last key was freed up to 20 s after the last write.

The sweep reads the whole index at a tenth of a thread's time, and accelerates only if one step finds 64 expired values, a density that a small tenant never
reaches. A refusal neither accelerated the sweep nor waited for it. Byte quotas had the same defect.

**Fix.** A write that its quota refuses scans the index for its tenant's expired values, erases them, and continues once it fits (`ExpirySearch`). It needs only
one, so with k expired keys it reads 1/k of the index. It gives up after one pass or `renew_deadline`. The tenant's next search on that node begins once 1/32
of the values that it saw have expired, or after nine times its duration, so a tenant whose live values fill its quota is refused at once most of the time.
Pools that never had an expiry, and writes inside a read section, do not search.

A scan's step also grows fourfold in a sparse index, instead of by a quarter. A part of the sweep took 13 steps and now takes 4, which alone made the script pass.
With an index of 2^25 keys, 1,846 of its 4,000 writes searched, for 2.4 ms on average, and none was refused.

| Option | Why not |
|---|---|
| Each node remembers the expiring keys that it wrote | Adds work to every such put, and forgets them when the writer exits |
| A refusal only accelerates the sweep | A factor of ten, while the delay still grows with the index |
| Check the quota after each step of the search | Built first. On a link of 10 ms, the byte quota's estimate took most of the second, and 6 of 8 batches were refused |

**Left.** A search that reaches none of the expired values within its time still refuses, such as for one expired key in an index that takes minutes to read.
**Tests:** `ExpiredKeysDoNotCountAgainstTheQuota`, `ExpiredValuesDoNotCountAgainstTheByteQuotaOfABatch`, `TenantWhoseLiveKeysFillItsQuotaSeldomSearches`.

## V5: a running node ignores a lowered quota

An application saved one key, the operator ran `quota --keys 100`, and 5 s later the application inserted 1,123 to 1,409 keys, where 112 are allowed.

A node refreshes a tenant's `may_insert` and `key_budget` only when it flushes that tenant's changes, so an idle account keeps the budget of the earlier limit.
The excess grows with `index_capacity`, and each node has its own.

**Fix.** Each store of a quota raises a count in the high bits of the fence signal, since the line of signals is full. An agent that sees it change zeroes all
budgets of its node, so each tenant's next write loads its limits. `quota` returns once every node has polled; `import` does not wait. A put below its quota does
no more work. Reloading each outdated account would have cost every infrequent put a round trip, and a change of the recount word would have started recounts
that repeat for as long as the pool is written. A node of 0.3.0 keeps the defect, and only reads the fence log once more.

**Tests:** `LoweredKeyQuotaAppliesToANodeThatHasWritten`, `LoweredQuotaAppliesOnceTheCallHasReturned`.

## V6: many larger tenants displace a tenant's count

A pool was resized from 16,384 to 1,000,000 keys, and had 1,000 writing tenants of 500 keys. Tenants with a quota of 100 reached 600 keys. Beside 20 tenants they had 100.

The tenant table has `index_capacity` / 32 entries, at most 8,192, and does not grow. A tenant without an entry replaces the one with the smallest share of the
pool, and a recount keeps a bucket's eight largest. Neither considers own quotas, so a small tenant's count keeps returning to zero.

**Fix.** Both rank a tenant with an own quota at one eighth plus its share of that quota. It thus outranks each other tenant with less than an eighth of the
pool. Never replacing it would leave a bucket's ninth tenant without any count. Setting a quota in a full bucket requests a recount, because the tenant may have
lost its count before.

**Tests:** `OwnQuotaHoldsBesideMoreTenantsThanTheTableHas`, `NewQuotaCountsTheKeysOfAReplacedEntry`.
