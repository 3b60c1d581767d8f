# One refusal by a mirror's storage gave a container EIO

**Found by** the test of the locks' and registries' fixes. A mirror redirected to storage that answered 403 for
half a second, as for an expired URL, and the registry lacked the blob.

**Cause.** After the registry's refusal, only mirrors with an `io_error` were tried again.

**Fix.** Every transient failure of a mirror is retried, and a refetch treats it as an outage.

**Test.** `MirrorTest.RefusalByTheMirrorsStorageIsRetried`.

**Cost.** If such storage always refuses, a read waits for its timeout before it fails.
