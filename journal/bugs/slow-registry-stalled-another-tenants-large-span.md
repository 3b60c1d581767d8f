# A slow registry stalled another tenant's read of a large span

**Found by** the model-run test of the core's fixes.

**Symptom.** Two tenants had mounted one zstd frame of 416 MiB from different registries. After its eviction, one refetched it at
64 KiB/s, and the other's read of 16 MiB took 21.1 s.

**Cause.** The timeout of the blob's lock (`refetch-repeated-for-each-repository.md`) grew by 50 ms per MiB of the span, and a zstd frame is one span.

**Fix.** The timeout is 1 s for every span, as the manual says. That read takes 1.2 s.

**Test.** `test_refetch_of_large_frame_does_not_wait_for_another_tenants_registry`.

**Cost.** A span whose download takes over 1 s can be downloaded once for each repository, as in released versions.
