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

## Slow and large spans (I7)

That fix left two cases. A download of over 1 s was repeated, so `test_evicted_layer_of_several_repositories_is_refetched_once` needed the whole machine.
And a span of over 32 MiB and a quarter of the pool was served from its spill file only to readers of the same repository.

**Fix.** The timeout now counts from the holder's latest report, which it makes once for a number of bytes.

| Lock | The waiter waits while the holder gets | Reason |
|---|---|---|
| For the registry, blob and span (new) | 256 KiB/s | The waiter's repository would be no faster |
| For the blob and span | 4 MiB/s | Another tenant can choose its registry's speed. That is about the rate below which a source already counted as slow |

A slow source still takes the first lock. The holder of either keeps it while it serves a spilled span, and answers requests under the blob's name too. A page
tells waiters that it is serving, since a slow download and a server both report nothing.

**Tests.** `test_frame_larger_than_the_pool_is_refetched_once_for_all_repositories` was the expected failure. `test_slow_registry_sends_an_evicted_layer_once_for_its_repositories`
and `test_spilled_frame_is_served_to_a_reader_of_another_registry` fail without the fix. The refetch tests passed with 40% of modelled steal time, so none is exclusive.

**Cost.** One more lock for each refetched span. A read can be as slow as another repository's download at those rates. Below them the span is downloaded again,
which `test_refetch_does_not_wait_for_another_tenants_registry` requires.
