# With a mirror, a running image lost its origin page

**Found by** the test of the locks' and registries' fixes. After an eviction, a new tenant downloaded an image
that was running and fully resident.

**Cause.** With several endpoints, a node proves a layer by a grant, and so recorded that it had no origin. The
protector restored only the grant, and did nothing while a grant existed.

**Fix.** A record notes the origin page that exists beside a grant, and the protector restores either page.

**Test.** `MirrorTest.RunningImageRestoresAnOriginThatAnotherNodeDownloaded`.

**Cost.** None.
