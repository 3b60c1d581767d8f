# A replay that met a fence or lost pages left single misses (I17)

**Found by** the run of the main job on separate machines ([where the time goes](../decisions/where-the-time-goes.md)). Two nodes were
fenced early in their replay. They made 11,000 and 13,000 batches against a median of 3,200, and one read only 10 KB a batch. A review
of background work added that a crashing prefetch process was invisible: starts were three times slower, nothing was logged, and
`replayed_bytes_total` still rose.

**Causes.**

1. A request of the prefetcher that the pool cannot answer fails at once. Nothing repeated it.
2. The kernel keeps the pages of a failed read-ahead in its cache, without data. Its own read-ahead and `POSIX_FADV_WILLNEED` skip
   them, so the container then read each 4 KiB with a request of its own. That made such a start slower than one without a trace, and
   would also have defeated a plain repetition of the replay.
3. `Prefetcher` ignored a failed spawn, a full socket and the end of its process.

**Fix.** `ReadAheadRecovery` receives every failed range, and has it discarded from the kernel's cache.

| The pool | The range is read ahead again |
|---|---|
| Was unreachable | When a lookup succeeds again, which is tried every 100 ms for 2 minutes |
| Lacked a page | After a fetch from the registry, in the trace's order, with up to 8 fetches for a layer |

A replay by itself still fetches nothing, so a wrong trace or an idle container costs the registry no bytes. A program's first miss
in a layer's failed ranges allows 1 MiB of fetches ahead in that layer, and each further one doubles that. A range is fetched once, a failure closes
the window, and a fetch ends at half the retry timeout, whose expiry would also fail programs' reads. The fetches hold no FUSE request, so
no program waits behind them for a locked page.

A first version counted only the misses that needed the registry. One fetch brings 8 MiB, so a file of 12 MiB had two of them, and the
replay never caught up.

Holding the requests until the rejoin was rejected: a degraded node serves programs from the registry, and they would wait for those
locked pages instead.

Each failure of the prefetch process now raises `rackpool_mount_prefetch_failures_total`, and is logged with its signal or error, at most
once in 10 s. Ranges that were not sent do not count as replayed.

**Cost.** After an eviction, a start can fetch parts of its trace that it does not read.

**Tests.** `tests/system/test_interrupted_replay.py`.
