# A lazy read failed with an old denial

**Found by** the test of lazily started containers.

**How it showed.** After the authentication file had the new password, the next read still got `EIO`.

**Cause.** A read took the denials of the previous fetch and of the previous attempt of the fill for current ones.

**Fix.** A read ends the delays of a denied fill if the credentials have changed, and waits for a fetch that has started after a denial.

**Cost.** None.

**Test.** `LazyStartFaultTest.ReadAfterADenialUsesTheUpdatedAuthenticationFile`.
