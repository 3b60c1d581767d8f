# A hung mirror delayed a refetch with valid credentials

**Found by** the test of the locks' and registries' fixes. With a hung mirror and expired passwords, a read of an
evicted page waited five stall timeouts for each password before it tried the valid one.

**Cause.** The client retried the mirror after each denial by the registry.

**Fix.** A refetch tries each mirror once for each set of credentials. The refetcher's own retries cover an
outage. Pulls keep the client's retries.

**Test.** `MirrorTest.RefetchTriesOtherCredentialsBeforeItRetriesAMirror`.

**Cost.** None. Each set of credentials still waits one stall timeout for a hung mirror.
