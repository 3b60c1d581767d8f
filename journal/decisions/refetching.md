# Refetching under failures

## Problem

A reading thread did its own download, from the one record that the tenant had pulled last.

| Case | Before | Cause |
|---|---|---|
| That record's repository is deleted | `EIO`, although another had the layer | One source |
| A rotated password | `EIO` | The credentials were a copy from the pull |
| A lost blob, read 1,000 times | 1,001 requests | No memory of failures |
| An outage, 40 readers, a 6 s timeout | They failed after 13 to 61 s | The kernel repeats a failed read, and each repeat waited again behind a queue |
| A zstd frame larger than the pool | Two passes on each node | The first pass evicted itself, and the spill file was private |

## A fetch has its own thread

A thread inside libcurl can neither keep a deadline nor try a second source, and one attempt on a silent registry
takes 75 s. So a read only starts fetches and waits. Fetches deliver by digest, so any source serves any reader.
Failures are kept for each source, which gives one backoff and one log for all reads. A digest mismatch is kept for
its span alone, so that it does not fail the rest of the layer.

Asking all sources at once would multiply the traffic, and show one tenant's reads to another's registry. Asking
strictly in turn would wait 75 s for a silent one. The next source starts after 1 s without progress.

## The kernel's repeat

| Option | Verdict |
|---|---|
| Count the timeout from the start of the outage | A read that arrives after 119 s would wait 1 s |
| Remember the failed range | The repeat is for the page that the process needs, which may lie in another span than the one that failed |
| **A read within 0.5 s of an expired one of the same source has expired too** | Chosen. It still gets an attempt if the backoff allows one |

## One pass over a large frame

A frame can be decoded only from its start, and readers need its pages in any order, so one pass must keep all of it
somewhere. If the pool cannot, that is the node's spill file. The pool is the only path between nodes, so the others
store the index of the page that they need in one of 16 request pages, which the lock's holder polls. Three nodes that
read different files of a 48 MiB frame backwards, on a 32 MiB pool, fetch it 1.00 times. So do four nodes that each
read 30 random MiB of a 1.5 GB frame on a 1 GiB pool: three at once take 3.3 s, and a later one 0.6 s.

Saving the decoder's state as checkpoints was rejected: libzstd has no interface for it, and each would hold a window
of up to 128 MiB.

A spilled page may now enter the pool, so it is verified against its digest when it is read back.
