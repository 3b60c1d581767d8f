# A page source of nearly 2^64 bytes cached the reader's heap

**Found by** the second history check, a model-run test.

**How it showed.** A read of the last 16 bytes of such a source crashed. Another process then read the first one's heap at offset 0.

**Cause.** The loop that stores an extent's pages added a whole page to the offset, which wrapped to 0 and so stayed below the end.

**Fix.** It adds each page's own size, so it stops exactly at the end. A limit on the size would have refused a valid source.

**Test.** `UnusualArgumentsTest.TheEndOfTheLargestSourceIsCachedUnderItsOwnOffset`.

**Cost.** None.
