# An error page gave a running container `EIO` at once

**Found by** the test of the fixes for images.

**How it showed.** A maintenance page with status 200 lasted 2 s, and the read of an evicted page failed.

**Cause.** A refetch took `corrupt` for final.

**Fix.** Wrong bytes are retried like an outage, until `images.retry_timeout`.

**Cost.** A registry that keeps sending wrong bytes fails a read after that timeout instead of at once. `ChainTest.RefetchNeverServesOtherBytes`
therefore sets a short one.

**Test.** `LazyStartFaultTest.RefetchOutlastsAnErrorPage`.
