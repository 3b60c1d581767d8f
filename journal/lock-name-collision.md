# A free lock reads as held if another name has its fingerprint

**Open. Found by** the test of the library.

**Symptom.** With 16,000 locks held, about one other name in 17 million times out as held, until the colliding lock is released.

**Cause.** A lock word has 27 bits of the name's hash, and nothing else identifies the name.

**Options,** none of which was built. A fix must store more of the hash for each held lock, where a 0.2.0 node in the same pool
tolerates it.

| Where | Why not |
|---|---|
| In the lock word or the grant | All 64 bits are used. Older nodes compare the fingerprints, and report a grant that differs from its word as damage |
| In the extension word, with check bits | After each fence of a holder, an older node would read a future epoch there, report damage to `check` and wait 1.5 s. That is far more likely than the collision |
| In a second lock word under another hash | Its absence cannot prove a different name: an older node writes none, and one stray store could erase it and give the lock twice |
| In the holder's private memory | That helps only within one node |

So it needs a new pool format, with a checked word of further hash bits beside each grant. The same format should give free
words a nonzero value (`lost-lock-memory.md`). Exclusion holds meanwhile.

**Test.** `LockNameTest.NamesWithOneFingerprintAreDistinctLocks` is expected to fail.
