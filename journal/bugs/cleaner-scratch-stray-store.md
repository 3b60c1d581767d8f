# A stray store into the walker's buffers retired a segment with a linked value

**Found** as a limit of [the checksums of the cleaner's lists](cleaner-lists-stray-store.md).

**How it showed.** With zeros in one object's bucket words, the cleaner retired a segment that still held that saved value.

**Cause.** Damage to a header, a bucket address or a bucket's words made a live object look unlinked, before any checksum covered it.

**Fix.** Before it retires a segment of values, the cleaner walks it again and requires that no slot references it. The second walker reserves its buffers
first: in the first attempt it got the addresses that the first walker had freed, and a repeated stray store hit both walks alike.

**Test.** `CleanerListTest.DamagedBucketBufferDoesNotRetireTheVictim`.

**Cost.** The walk's loads and round trips double for values. Random overwrites of 150,000 values of 100 bytes in a pool of 64 MiB, three runs each, reached
0.91 to 1.12 million puts/s before and 0.97 to 1.18 million after on `file`, and 351,000 to 409,000 before and 385,000 to 417,000 after on `tcp`.
