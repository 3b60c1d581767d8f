# `WATCH` missed a key that was inserted and erased before `EXEC`

**Symptom.** A transaction that watched an absent lock key overwrote the update of a client that had taken and released that lock.

**Cause.** An absent key has no version, so `EXEC` could only check that it was absent again.

**Fix.** `WATCH` of an absent key publishes a placeholder: an object that every public call treats as absent, but that only a publish of
its key, its own gateway or its expiry removes. `EXEC` is conditional on its version, as on that of any value. One bit of the expiry word
marks it, so cleaning, growth, replication and batch validation needed no change.

| Option | Why not |
|---|---|
| Compare the [erase stripes](snapshot-missed-a-short-lived-key.md) | By calculation, 100,000 erases/s of any tenant abort 42% of the watches of 1 ms, and 1,000 erases/s abort 99.6% of those of 1 s |
| 65,536 finer counters | A new table, and by calculation 100,000 erases/s still abort 78% of the watches of 1 s |
| Each erase leaves a tombstone, or a version in the empty slot | A tombstone would have to outlast every watch. An empty slot's word is what detects lost memory |
| `WATCH` inserts a value that has expired | The `GET` that usually follows erases it, and so aborts the transaction |
| `WATCH` leaves a tentative slot, which inserts already clear | It would occupy the index outside every quota, and cleaners and audits clear such slots |
| A placeholder that only expires | `WATCH` of many distinct keys would hold their quota for the whole time to live |
| A placeholder that any `UNWATCH` erases | A client that polls the key would abort a slower one for ever |
| **A placeholder with a random id and a count of its watches** | Chosen. Each `WATCH` and release rewrites it conditionally, and the last one erases it |

**A wrong first version.** A put that expected an absent key replaced a placeholder, as the library's must. Of two racing `WATCH`es, the
second then aborted the first. In the gateway's sessions that put now conflicts.

**Tests.** `PlaceholderTest`, the two watch cases of `InterleavingTest`, and `test_gateway_watches.py`.

**Cost.** Two writes and one key of the quota for each watch of an absent key. Over TCP on a busy machine, pipelined transactions took 441 and
483 us with an absent watched key, against 224 and 251 us with a present one. Beside three clients of another node that pipelined `WATCH`
and `UNWATCH` of that key, all 163 transactions of 3 s committed, the slowest in 0.32 s.

## Placeholders outlived their gateway

**Symptom.** The first placeholders had a time to live of an hour. After a gateway's death or leave, 300 of them filled a quota of 300 keys:
`list` showed no key, every `SET` got `OOM`, and no command freed them.

**Fix.** The time to live is 10 s. Each second, a tenant's event loop reads its clients' placeholders in batches of 256, and conditionally
rewrites those with under 7 s left. A renewal keeps the id and never inserts, so an expiry can only abort. A stopping gateway releases its
watches first, for up to 1 s. A watch has no time limit any more.

| Option | Why not |
|---|---|
| A short time to live without renewal | It aborts every slow transaction |
| The placeholder names its watchers' incarnations, and recovery erases it | It needs a list of any size and a scan in each recovery, and misses a release that has failed |
| One renewal thread for the gateway | A tenant that waits for space would delay the renewals of the others |
| Renewal only between commands | Tried. On three devices and a busy machine, one `WATCH` of 10,000 keys took 16.8 s, and aborted itself and another client. Commands with a round trip for each key now renew between keys, and both commit |

**Cost.** For each watched absent key, a read each second and a write every 3 to 4 s. On three devices and a busy machine, the same tenant's
`GET` had a p50 of 0.30 ms and a p99 of 3.4 ms without watches, and 0.39 and 6.8 ms beside 10,000 (one run).

## Two more commits where Redis aborts

`SET` with a past `EXAT` or `PXAT` was an erase, which left the placeholder. It now erases that too: a comparison with Redis 7.0 had 20 wrong
commits in 7,973 transactions before, and none in 6,128 after. `AUTH` to another tenant released the watches silently, and now fails them.

## What remains

All of these abort, so none loses an update: a `WATCH` that has failed, and
a watch that cannot be renewed for over 5 s. That includes a tenant whose quota of bytes stays full. The quota is free once the
expiry job has reached the placeholder, which takes longer in a large index.
