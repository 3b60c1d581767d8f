# A second lazy start of an image gave its containers `EIO`

**Found by** the test of lazily started containers.

**How it showed.** During a second fill of the same index, old and new containers got `EIO` at once for each evicted page.

**Cause.** The unverified record counted as a replacement of the confirmed one, which was deleted. The open chain had no fill, and a refetch skips
unverified records.

**Fix.** An unverified record neither replaces nor overwrites a confirmed one.

**Cost.** None.

**Test.** `LazyStartFaultTest.SecondFillKeepsTheSourceOfAConfirmedTree`.
