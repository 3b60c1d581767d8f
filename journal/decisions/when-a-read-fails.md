# When a read of an image fails

**Problem.** Three faults gave `EIO` for a page that was about to be available.

1. With the link to the pool cut and the pod's token expired, the registry's denial ended the read, although the pool had the page.
   The repeat interval of another read's expiry did the same.
2. Only the longest transfer extended `images.retry_timeout`, so a restarted one counted as an outage.
3. The prefix that a registry without ranges sends again after a failure counted as no progress.

**The pool's answer.** A lookup on a degraded node now returns `unavailable` instead of `not_found`. Until one lookup of a read has
reached the pool and missed, no source's answer ends it. The wait is bounded by `images.retry_timeout`, with its own repeat interval.

**Time without progress.**

| Option | Result |
|---|---|
| Restart the timeout at each byte | A registry that sends one byte for each attempt blocks a read for ever |
| Restart it at each new offset | Fails the reported case: the restarted transfer repeats 4 s of bytes before it reaches a new one |
| Exclude all transfer time | Ends only through the retry delays: about 40 downloads of a span that always fails at one offset |
| Exclude the running transfer, and each ended one that reached further than its predecessors | Chosen (`TransferTime`) |

**Tests.** `RefetchTimeoutTest` advances a manual clock only while every read waits, and releases each chunk of a response itself.
A first draft let time run freely between the responses, which would have failed on a slow machine. The two tests in which a node
waits for another stay in real time, because the load locks' progress reports use the pool's clock.
