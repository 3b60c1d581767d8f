# A lazy read failed with an old denial

**Found by** the test of lazily started containers.

**How it showed.** After the authentication file had the new password, the next read still got `EIO`.

**Cause.** A read took the denials of the previous fetch and of the previous attempt of the fill for current ones.

**Fix.** A read ends the delays of a denied fill if the credentials have changed, and waits for a fetch that has started after a denial.

**Cost.** None.

**Test.** `ChangedPasswordTest.ReadAfterADenialUsesTheUpdatedAuthenticationFile`.

**A second path.** That test then failed once in CI, under the thread sanitizer. If the fill's own retry saw the new file first, it stored the new hash without clearing the failures.
A read then found no change, and returned the old denial until its own delay had passed, for up to 30 s. Both now compare the hash and clear the failures under one lock.
`ChangedPasswordTest.ReadSucceedsAfterTheFillHasRetriedWithTheUpdatedFile` fails without that.
