# Restore turned a damaged slot into an absent key

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** One bit of a key's slot was flipped in a copy of a stopped pool. After `restore` the key was absent, and for the kind and the tentative bit `check` passed.

**Cause.** `restore` emptied a slot that looked tentative or like a page's, and kept a wrong fingerprint. It then computed a new checksum for the bucket.

**Fix.** If the slot references an intact value of its own bucket, and their tags differ in one bit, the key reads as `corrupt`. Treating every other tag as damage was rejected: in a torn
file, an old slot often references a reused block, and about one such slot in each restore would by chance share its bucket and make `check` fail for good.

That left a key absent if several bits of its tag, or the whole word, were overwritten. A torn file has only words that a writer stored in that
slot, so `restore` now first marks the others, in each bucket whose checksum is not valid:

| Slot | Result |
|---|---|
| It references a value of its own bucket under another tag, and is malformed, differs in one bit, or the checksum confirms that value's tag | That value's key reads as `corrupt` |
| The same without such evidence, as in a TCP pool, if the sizes agree and the value's key has no other slot | Both keys read as `corrupt`. Either can be written or erased |
| Any other malformed word, or a copy of another bucket's slot | It becomes a lost slot, so the bucket's absent keys read as `corrupt`, as before the `restore` |

The new test also showed that `restore` and the conversion of format 2 gave a bucket with a lost or malformed slot a valid checksum. A miss then
skipped the bucket's verification and answered `not_found`. Such a bucket now gets an invalid one.

**Tests.** `RestoreTest.AFlippedBitOfASlotDoesNotMakeItsKeyAbsent`, `RestoreTest.AnOverwrittenSlotDoesNotMakeItsKeyAbsent` and
`test_overwritten_fingerprint_is_not_absent_after_restore`.

**Not covered.** A well-formed word with another fingerprint that points into a segment at no object is exactly what an old slot of a torn file looks like.

**Cost.** `restore` scans the index once more.
