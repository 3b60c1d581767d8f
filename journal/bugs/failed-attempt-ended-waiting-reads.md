# One failed attempt of a fill failed its waiting reads

**Found by** the test of the fixes for images. No release has it.

**How it showed.** A read that had waited for a slow, progressing download got `EIO` 0.2 s into an outage.

**Cause.** The first fix of [the ignored timeout](lazy-read-ignored-retry-timeout.md) discarded the progress of every failed attempt.

**Fix.** The windows of an index are no progress, and only wrong bytes discard it.

**Cost.** None.

**Test.** `LazyStartFaultTest.ReadOutlastsAFailedAttemptAfterRecentProgress`.
