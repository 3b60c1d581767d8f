# Quotas are counted, and recounted after a failure

## Problem

[Sampled quotas](byte-quota.md) needed no counter, but a fixed sample can be evaded (333 MiB were saved under a quota of 256), a bounded one
is imprecise (318 MiB inside read sections), and pending writes needed declarations that held only three tenants. Inserts near a quota
took 10 to 30 times as long. Two samplers and the declarations had 1,229 lines.

## Design

| Question | Options | Choice |
|---|---|---|
| Who counts? | The executor could count exactly through its redo log, but would have to know keys and tenants | Nodes. A commit knows its tenant and both size classes |
| When does a change reach the pool? | With each commit costs a round trip and a hot line | At the next sealing, or at once if it exceeds a budget of a quarter of the tenant's headroom |
| Large concurrent writes | Credits that nodes take in advance leak at each kill, and a recount cannot tell them from usage | A separate count of pending bytes, which is added first and judged by the result. A recount drives it to zero |
| A recount beside writers | A cursor that every writer consults still races for the buckets under the scan | Apply only the correction that both the initial and the final count justify. Each writer that overlapped requests another recount |
| More tenants than entries | A shared overflow counter refuses small tenants for each other's usage | Replace the smallest entry of the bucket, and let a recount keep the largest. No tenant is ever overcharged |
| Lost or damaged counts | Replicas | Counts are scaled by an odd constant, so zeros and flipped bits decode as impossible. Writes are admitted until the recount |

An entry has three unused words for a quota per tenant. Tails are still charged: without them one tenant with values of 50 kB takes 29.7 of the 30
value segments of a 64 MiB pool, by calculation.

## Cost

Instructions of the calling thread above the fabric for each put of 64 bytes, by callgrind on `file`, in one run of 6,400 puts each:

| Call | Sampled | Counted |
|---|---|---|
| Insert | 3,012 | 3,111 |
| Overwrite | 1,922 | 1,835 |
| Insert in a batch of 64 | 2,229 | 2,224 |
| Overwrite in a batch of 64 | 1,168 | 1,157 |

An insert first took 3,361, because a lone session exceeded its stripe's share of the budget and then summed all stripes on each call.

## Wrong guesses

- The pause before a repeated recount was first 100 times the duration of the last. One preemption inside a step then postponed it by
  many seconds, and 19 of 4,800 simulator seeds ended with inexact counts. The pause now depends on the size of the index alone.
- A restore or a migration first left the counts to the recount, so a tenant at its quota could save a second one meanwhile. Both read every
  header anyway, and now write the table.
- A negative count looked like evidence of drift. It is normal: the node that erases a value can flush before the one that wrote it.

## Tests

The simulator's `quota` checker requires the table to equal the index after every run, and three mutants fail it. `TenantCountTest` covers a
failed node, lost and damaged words, a restore, and ten times as many tenants as entries.
