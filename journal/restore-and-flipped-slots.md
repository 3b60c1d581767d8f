# Restore turned a damaged slot into an absent key

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** One bit of a key's slot was flipped in a copy of a stopped pool. After `restore` the key was absent, and for the kind and the tentative bit `check` passed.

**Cause.** `restore` emptied a slot that looked tentative or like a page's, and kept a wrong fingerprint. It then computed a new checksum for the bucket.

**Fix.** If the slot references an intact value of its own bucket, and their tags differ in one bit, the key reads as `corrupt`. Treating every other tag as damage was rejected: in a torn
file, an old slot often references a reused block, and about one such slot in each restore would by chance share its bucket and make `check` fail for good.

**Test.** `RestoreTest.AFlippedBitOfASlotDoesNotMakeItsKeyAbsent`.

**Not covered.** If several bits of a slot's tag are overwritten, its key still reads as absent after `restore`.

**Cost.** `restore` reads each object's header once more.
