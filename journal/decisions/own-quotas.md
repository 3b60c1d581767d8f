# A tenant's own quota

## Problem

One percentage, fixed at a pool's creation, limited every tenant. An operator must be able to give one tenant more or less while the
rack runs, and every writer must obey that, also a program that links the library.

| Option | Verdict |
|---|---|
| A value of a reserved tenant, which each node reads once a second | Survives an export. But it adds lookups to the write path, or a thread to every node |
| The same, read after a signal | The line of signals is full, and a second one would add a load to every lease renewal. An import or a restore would have to raise it |
| **The three spare words of the tenant table's entries** | Chosen. A node loads the tenant's bucket with each report of its usage anyway, so the quota costs no round trip and no thread |

The words belong to the bucket and not to the entry, because a new tenant or a recount may replace an entry's counts. At most eight
tenants of one bucket can therefore have a quota. A restore copies the words, but an export has only values. Damage to them makes the
pool's limit apply again.

## Metrics

The metrics endpoint has no authentication, and promises to show no tenant's name. So by default it exports only the largest share of a
quota that any tenant uses, which suffices for the alert. The table has hashes instead of names. With `metrics.max_tenants`, each scrape
scans the index for at most 50 ms to find the names that it lacks; large tenants turn up in the first buckets.
