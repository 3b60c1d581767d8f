# Tenants that share segments escaped their quota, or paid for each other

**Found by** the history check, a model-run test.

## How it showed

With a quota of 25% in 256 MiB, one tenant stored 237 MiB while a second overwrote a counter of 3 bytes through the same node.
Two tenants that wrote in turn were refused at 128 and 382 MiB, in place of 256. One that had erased everything was refused at 107 MiB.

## Cause

The quota was checked only when a segment was opened, and only for the tenant that opened it. Usage came from three tenant tags in each
segment. Their positions were fixed, so a periodic order gave all three to one tenant, and a tag stayed after its value was erased.

## Options

| Option | Verdict |
|---|---|
| Random positions, verified before a refusal | Three samples a segment have a standard error of 4.4% of a pool with 32 segments, and 2.2% with 128. The promise is 3%. More tags need another format |
| Find the object at fixed positions of the pool | The search for a header reads half a value, so over 1 GB for values of 1 MiB |
| A counter for each tenant | Drifts after a crash, and is hot |
| **Sample the index, weighted by the slots' size classes** | Chosen. It deletes the tags from the writer, the cleaner and the audit, and only live values are in the index |

[quotas.md](quotas.md) rejected the index because a few large values among many small ones are never sampled. But each slot has its block's size
class, so reading slots is cheap and only the headers need sampling. The reader takes buckets until the variance of the sum is small enough,
counting one unseen value of 1 MiB. It then loads up to 8,192 headers, chosen in proportion to their size by a hash of the slot's position.

Every write now passes `ByteQuota::admit_write`. A node samples again after it has written a segment, or less near a quota. The index is read only if
all values together may have reached one quota, and precisely only if one tenant is near it. Inside a read section the sample reads at most 8 MiB of
index, so it is less exact for large values in a large pool.

Two drafts were wrong. Charging a 1 MiB value its whole 2 MiB segment would have kept the tenant from filling those tails with small values.
Charging no tails would have let one tenant take all 30 value segments of a 64 MiB pool. Tails now count only against values that pack as badly.

The test of these fixes, a model-run test, then found three regressions:

| Regression | Cause | Fix |
|---|---|---|
| Short programs that wrote inside a read section saved 229 MiB under a quota of 64 | Such a write left the sample to the cleaner's thread, and a new node had none | It samples itself, and that hand-over is deleted |
| Eight concurrent atomic publishes of one node saved up to 214 MiB | Each sample forgot the blocks that were admitted but not committed | A node adds its pending writes to each sample |
| A tenant with values of 1 MiB and 60 kB was refused at 32 of 48 MiB | Tails were charged although small values had filled them | Tails are scaled down to the unused bytes of closed segments, plus one segment. Without that margin, a second node admitted one more value in 46 of 48 runs of `OneTenantCannotFillThePoolAgainstAnother` under the thread sanitizer |

The pending writes of other nodes were in no sample either; see [atomic-publishes-shared-no-quota.md](../bugs/atomic-publishes-shared-no-quota.md).

## Tests

`ByteQuotaTest`, `AtomicQuotaTest` and `TailQuotaTest`. The two scripts now give 62 MiB of 64, and 259, 260 and 250 MiB of 256. In 8 GiB, three tenants that wrote in turn
got 1,983 to 2,022 MiB of values of 20 kB, and 1,888 to 1,976 MiB of values of 1 MiB, whose blocks have 1/16 more. The quota was 2,048 MiB.

## Cost

No format changes. Far from any quota, a node reads the sample of 512 segments once more for each segment that it writes. Near one, each sample also reads up to
3.4 MB of headers, and 1 MiB of index, or more if the index has over one entry per 4 KiB of pool, and so does each refused call. By calculation, the index part reaches 64 MB in a large pool that is full of values of 1 MiB.
Far from the quota, three alternating runs of 8 nodes gave 14.0M single puts/s (13.6 to 14.7) against 13.6M (12.9 to 14.2) for 0.2.0, and 33.9M in batches against 32.5M. They
compare 7b9a7f0, with its other fixes and before the three above.
Near a quota, puts were at first much slower. With 32 node ids in 1 GiB and two tenants at 21% of a quota of 25%, overwrites of 500 kB took 3,352 us of processor time against 121.
A node's budget is its share of the headroom, and overwrites spent it too. A put now gets back the smaller of its block and the one that it unlinks, so the budget still bounds the growth between
two samples. The same overwrites then took 85 us, against 94 without a quota; `OverwriteQuotaTest` counts the samples. Inserts near a quota still sample often, and a refusal takes 8 to 20 ms
against under 0.1. Those are single runs on a loaded machine.
Nodes of 0.2.0 undercount what new nodes write, until they are upgraded.
