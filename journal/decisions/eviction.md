# Eviction

## Problem

Pages are evicted by whole segments, from rack-wide usage words that readers may update only rarely.
A scan must leave a hot set alone, and a new working set must still displace an old one.

## Policies

`page_cache_benchmark --part eviction`, a 512 MiB pool. Hit ratios in percent:

| Policy | Idle hot set after a scan of 4 pools | Fourth pass over a new working set | Zipf 0.99, 15 of 64 images fit |
|---|---|---|---|
| LRU | 0 | 100 | 58.6 |
| Segmented LRU | 100 | 0.7 | 70.0 |
| **Segmented LRU with a load history** | 100 | 100 | 67.2 |

Segmented LRU alone never adapts. The old set keeps 70% of the pool as reused, the new set cycles
through the rest, and each of its pages is evicted before its second read, for ever.

Two remedies were worked out on paper and dropped. Letting the reused flag expire after some volume
of loads trades the two cases directly: it survives scans up to that volume and needs that volume to
adapt. Giving a random share of new segments a longer life converges by 25% a pass, and shortens the
life of all the others from 25% to 10% of the pool.

The history tells the two cases apart: a scan's pages are never loaded again soon. It costs 16 bytes
of control region for each MiB of pool, and one round trip for each MiB loaded. It loses 3 points on
the Zipf case, because one reload promotes an unpopular image. An entry needs its clock: without
one, 13% of the entries would survive a scan of four pools, and with 16 samples in a segment nearly
every segment of a repeated scan would be promoted.

Commit `6974bd1` has the other two, behind `Tuning::eviction_policy`.

## What counts as reuse

At first any hit did. But a scan in small reads hits each page right after loading it, and 32 nodes
that start one image hit it 31 times, so every scan was reused. Hits now count from 100 ms after the
segment's last insert. A `PageReader` also serves the bytes that it loaded from its own buffer.

A time limit alone was wrong. Under ThreadSanitizer the scan test failed, because the reader took
more than 100 ms for one extent and so promoted it; any slow consumer would. The node now remembers
the offset at which each first pass stands, and a read that continues there is no hit at any speed.

## Running ahead of demand

A marked segment is free only after a grace period, about 40 ms at 32 nodes. The first watermark
kept 1/64 of the segments free. With 32 nodes on a pool of 80 segments that was 2, and reads in a
10 s torture run had a p99 of 297 ms and waited 103 s in all.

| Change | Reason |
|---|---|
| The watermark is 1/32 of the segments, or half the node count if that is more, up to 1/8 | Many nodes claim a segment at the same instant |
| It is at most a third of the segments that values leave | On a pool full of values it evicted the segment that had just been claimed |
| After a refused page, a node waits again only once a claim has succeeded | Each miss waited 264 ms before it was served uncached |

Together (they were not measured apart): p99 15.5 ms and 3.2 s of waiting in an 8 s run. The cost is
3 to 12% of a full pool left free.

Still weak: where values leave only two small segments, a stream is cached at one segment for each
grace period, which is slower than not caching it.

## A convoy on a page that cannot be stored

Torture at 1,000 nodes had reads of the hottest source block for 22 s. The pool was full of pages and a
quarter of the rack had failed, so no page could be stored. Each waiter in turn took the load lock,
loaded, and waited 0.7 s for space while holding it; the changes of holder counted as progress, so no
takeover fired. Letting waiters load without the lock would give up single flight. Instead, a reader
that waited long for the lock stores the page only if there is space at once.

In a pool with room for only three pages, each page of an extent waited a grace period to evict its
predecessor. An extent now waits once: reading 40 MiB through such a pool went from 18 to 7 s on the
mapped file, and from 89 to 32 s over TCP. With default segments an extent needs at most one claim, so
nothing changes there.

The first version suppressed the wait by opening a read section around the insert. That also put the
insert's retries and backoff inside the section, and simulator seed 50056068, with an index of 16 slots,
got a healthy node fenced. The allocation now takes an explicit flag.

## How fast a new working set takes over

The test of this expects a 90% hit ratio in the fifth pass, and missed that in 1 to 3% of runs. The
first guess was timing, because it was seen with 30 to 40 copies running at once: the passes were moved
a correlation period apart (4 of 360 still failed), and then ten passes were allowed. Both were wrong.

A trace of each ranking showed a fixed point, not slow progress: 32, 31, 15, 15, 15, 15 MiB loaded per
pass, with 15 segments of the old set untouched. The variable was the pool's random hash seed. With the
seed fixed, 5 of the seeds 1 to 400 failed, and four of them in 6 of 6 repeats without any load.

The history sampled pages by key hash, two per 2 MiB on average. So e^-2 = 13% of the segments held no
sample, more lost theirs to a collision, and they were the same pages in every pass. Once those pages
needed more than the quarter of the pool that competes by age, they evicted each other for ever.

| Option | Verdict |
|---|---|
| More samples | Needs a larger control region, so another pool format, and only makes the fixed point rarer |
| Record a random sample, look up every load | No fixed point, but 13% of the segments still miss each pass. Not built |
| **Record the block at each multiple of 1 MiB in the pool, look up every load** | Every segment has at least two samples |

The lookup shares the round trip that loads the usage word, so a sampled insert has one round trip less
than before and the others have as many.

| | Before | After |
|---|---|---|
| Seeds 1 to 400 that fail the fifth pass | 5 | 0, with 36 copies on 12 cores |
| Latest pass that loaded anything | never converged | the second |
| Hit ratio after a scan, and of a new set (%) | 100, 100 | 100, 100 |
| Zipf hit ratio (%), three runs | 67.3, 68.6, 66.8 | 67.8, 67.2, 67.8 |

The test has its five passes again, and also runs with the four seeds.

## Protection against use

Protection used to outrank everything. Three images that had run once and were still mounted kept a
1 GiB pool, and a fourth evicted itself while it loaded: each of six nodes fetched 804 MB of a 400 MB
image. Protection now counts exactly as much as the reused flag. A protected segment still outlasts a
scan, but among protected and reused segments only the last use decides. A rank of its own between the
two was considered and dropped: it would let any image that was reused an hour ago push out one that is
mounted now.

## Ranking a sample

Each claim in a full pool used to rank every segment, which took 50 ms at 262,144 segments. The same
rank is now applied to 512 sampled segments, and yields one victim. Pools of up to 512 segments are
still ranked whole. [segments.md](segments.md) has the hit ratios of both.

## A load that is faster than its sealing

`PagesOfAnOpenChainSurviveAScan` failed in bursts, in about 6 of 100 runs. The first guesses were a false fence and a stalled
disk. Printing the candidates of each eviction showed only the four protected segments: the scan's segments were all
still open, probably because it had filled the 48 MiB pool within one sealing interval. An eviction for pages now
waits while its own node is about to close more page segments than the pool has closed ones. Counting the open segments of
every node was wrong: those of a quarantined node stay open until its host is confirmed off, which blocked eviction as long.
