# A read waited for ever for a span that a full pool could not pass on

**Found by** the test of images.

**Symptom.** Values had filled the index. One node read a zstd layer of 40 MiB, and a second node's read of it
was still blocked after 200 s, with no request to the healthy registry.

**Cause.** The first node keeps the span's load lock and answers requests for pages through the pool. Both
sides ignored that the pool refused their pages, and the holder's progress reports kept every timeout from expiring.

**Fix.** Serving reports no progress. A waiter whose request keeps vanishing for 500 ms, without progress and
without its page, downloads the span itself, without the lock.

| Option | Verdict |
|---|---|
| The holder stops when an answer is refused | Misses a refused request, and an answer that the next page displaces |
| Only stop reporting progress | The takeover needs 10 s, which can exceed the retry timeout |
| Download after 500 ms without progress | Repeats a large download whenever the registry pauses. A paused holder leaves the request in place, which tells the two apart |

**Test.** `test_second_node_reads_a_large_zstd_layer_with_a_full_index`.

**Cost.** With a full index, each node downloads the span. Each poll of a waiter for a large span has one more lookup.
