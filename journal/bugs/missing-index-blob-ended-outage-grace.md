# A start index without its blobs ended the outage grace

**Found by** the test of registry outages.

**How it showed.** After a start had ignored such an index, no image of the repository started during an outage.

**Cause.** Status 404 for any blob counted as a denial.

**Fix.** For the blobs of an index, only 401 and 403 do.

**Cost.** None.

**Test.** `LazyStartFaultTest.IndexWithoutItsBlobsEndsNoOutageGrace`.
