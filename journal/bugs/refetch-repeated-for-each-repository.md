# An evicted layer was refetched once for each repository

**Found by** the model-run test of images.

**Symptom.** Four nodes had mounted one layer from four repositories. After its eviction they downloaded it 4.03 times.

**Cause.** The name of a span's load lock contained the repository, so that no tenant waits for another tenant's registry.

**Fix.** That lock stays, also for released nodes. Its holder then takes a second lock, which names only the blob and the span.

- It waits for that lock for 1 s, and then downloads from its own
  repository. The timeout covers the span: with one for each page, a slow registry would limit other tenants to a page a second.
- The wait does not count against the waiter's own source, so it does not make that node turn to another tenant's credentials.
- A source whose latest fetch failed or was slow skips the second lock, and so does a read's fallback source.

**Tests.** `test_evicted_layer_of_several_repositories_is_refetched_once`. `test_refetch_does_not_wait_for_another_tenants_registry` checks the timeout.

**Cost.** One more lock for each span, and up to that timeout for each span that a failing repository is fetching. If a download takes
over 1 s, each repository still downloads the span, because a waiter cannot tell whether its own would be faster.

**Open.** A span of over a quarter of the pool and over 32 MiB, such as a large zstd frame, is served from a spill file, and only to readers of the same
repository: `test_frame_larger_than_the_pool_is_refetched_once_for_all_repositories`. Serving it under the blob's name was not tried.
