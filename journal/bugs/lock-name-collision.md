# A free lock read as held if another name had its fingerprint

**Found by** the test of the library.

**Symptom.** With 16,000 locks held, about one other name in 17 million timed out as held, until the colliding lock was released.

**Cause.** A lock word has 27 bits of the name's hash, and nothing else identified the name.

**Options.** A fix must store more of the hash for each held lock, where a 0.2.0 node in the same pool tolerates it.

| Where | Verdict |
|---|---|
| In the lock word or the grant | All 64 bits are used. Older nodes compare the fingerprints, and report a grant that differs from its word as damage |
| In the extension word, with check bits | After each fence of a holder, an older node would read a future epoch there, report damage to `check` and wait 1.5 s |
| In a second lock word under another hash | It halves the table's capacity |
| In a new pool format | A rolling upgrade never has a moment without old nodes, so every layer would serve two formats |
| **In the padding before the index** | Built. Format 3 accepts a control region that is too large, so older nodes ignore a table there |

**Fix.** A new pool has a name word for each lock word: 32 more bits of the hash, and a check of those, the slot and the lock word.
Only a valid name word that differs proves another lock. A missing or damaged one excludes, as before, so neither an older node nor
a stray store gives a lock twice.

**Tests.** `LockNameTest`.

**Cost.** 16 bytes for each lock of `lock_capacity`. One more compare-exchange in the round trip of a grant and in that of a release, and
one more round trip in each poll of a held lock.

**What remains.** A pool that an earlier release created has no space for the table, and keeps the old rate until its values are
moved to a new pool.
