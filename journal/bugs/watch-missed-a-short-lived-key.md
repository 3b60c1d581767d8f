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

**What remains.** All of these abort, so none loses an update: a watch of an absent key that outlasts its placeholder's hour, a `WATCH` that
has failed, and a watch whose key the library's `put_atomic` erases or checks as absent. A gateway that stops leaves its placeholders until
they expire.
