# Zero-copy mounts trusted the 25-bit generations of release 0.1.0

**Found by** the review of the journal. It was never seen in a run.

**Symptom.** If nodes of 0.1.0 opened a segment twice and drew the same 25 bits, a host could map a range that another had
verified in the earlier use, or skip its flush, and read other bytes.

**Cause.** Both checks compared generations, whatever their width.

**Fix.** A generation whose high bits are zero proves nothing. Each host verifies and flushes such a segment's ranges
itself before it maps them. Refusing to map them would also work, but would end zero-copy for every old layer.

**Test.** `PinTest.GenerationOfVersionOneProvesNothing`.

**Cost.** Each zero-copy mount of a layer with pages from 0.1.0 verifies that layer again, until those pages are evicted.
