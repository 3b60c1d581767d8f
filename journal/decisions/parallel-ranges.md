# Cold starts of unmodified images

## Problem

From a registry with a round trip of 50 ms and 80 MB/s for each connection, a cold start of one layer of 2.1 GB (613 MB as gzip) took
8.8 s, of which 7.7 s is the connection. The serial roofline is the diffID: 1.4 s at 1.5 GB/s.

All figures are from 32 virtual cores that other work shared, at load averages of 2 to 60.

## Ranges

| Option | Verdict |
|---|---|
| Request the whole blob, and switch to ranges if the connection proves to be the limit | Not built. Abandoning the response discards its buffered bytes, and the number of requests would depend on timing |
| Every range retries and tries mirrors by itself | Not built. 16 retry loops compete for a rate limit, and any of them could fail the pull |
| A first range of 8 MiB. Status 206 starts up to 16 further ones, which get one attempt each | Chosen: 3.3 and 4.1 s. In seven layers, 2.4 and 2.6 s |

The calling thread fetches whatever a part lacks, with the client's existing retries, so errors, mirrors and tokens needed no new rule.
Before that it waits for the other parts, which a limit on connections would count against it. A first response of 200, or a refusal
with 400, 416 or 501, extends the request to the whole blob.

A part of 8 MiB takes 50 ms + 105 ms, so a connection gives 54 MB/s, and 41 MB/s behind a redirect. The diffID needs 430 MB/s. The 16
buffers belong to the node, not to a layer, so they add 128 MiB at most. A layer that gets none asks for 64 MiB at a time.

The cost is 76 requests instead of 4. A registry that limits requests for longer than the retries wait can thus fail a pull that
one request would have completed. `registry.parallel_ranges = 0` is for that.

## Processor time

A profile of that pull had 15 core-seconds: inflate and speculation 4.9, SHA-256 4.0, the pool's write path 4.7, and 1.4 for copies and
the network. The same work takes 20 on a slower host, for which the roofline of 9 was computed. Here that is about 6.

| Change | Result |
|---|---|
| Speculate on a share of the blocks, which rises while the later stages are idle and falls while they have a backlog | Chosen. 14.3 to 13.4 core-seconds, as means of six alternating runs. Wall times were too noisy to differ: 2.8 to 3.9 s against 2.9 to 5.2 s |
| Multi-buffer SHA-256 of `libipsec-mb` for the pages | Version 1.3 completes no job of 65,536 bytes, which is a page |
| Only three workers store pages at once, so that fewer spin | 14.2 to 13.4 in three runs. Not kept: a slow link to the pool needs many stores in flight, and a batched insert would gain more |

The write path remains the largest avoidable part: 60,000 inserts, each with a probe and a round trip of its own.

## Layers that the pool has from another repository

Each needs two requests for one byte, which prove the tenant's access. Four layers went at a time, so by calculation 60 layers took 1.5 s.
They now all start when the manifest has arrived, 64 at a time. The first request to the other repository precedes the others, so that
they share its token.
