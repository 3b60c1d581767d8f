# A lazy read ignored `images.retry_timeout`

**Found by** the test of lazily started containers.

**How it showed.** While the registry failed one layer and served the index, a read waited for over 90 s.

**Cause.** Each attempt downloaded the windows again, and those bytes restarted the timeout.

**Fix.** The bytes of windows no longer count as progress.

**Cost.** None.

**Test.** `LazyStartFaultTest.ReadTimesOutWhileOnlyTheIndexIsServed`.
