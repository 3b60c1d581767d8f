# Append-only segments that nobody owns

## Problem

The slab heap of commit `6974bd1` ([heap.md](heap.md)) failed at Tundra's size:

| Test | Result |
|---|---|
| Wild stores on a node that keeps writing | Up to 478 of 600 values that were saved a second earlier were destroyed |
| A node fails, with the default index for 4 TB | The rollback took 7.1 s; the promise is 2 s |
| One node is 1 ms slow, in a 95% full pool | The others fell from 1.33M puts/s to under 200 |
| The 15 s sweep at 60M keys | Up to 15% of the throughput |
| A whole rack restarts | One node adopts everything, at 25 bytes an object |
| A segment claim among 262,144 | 50 ms |

Nearly all have one cause: a block belonged to its writer for life. A slab that is reused block by
block must stay writable, and state that is private must be swept, adopted and waited for.

## Why a log, and no hybrid

Page tables protect 4 KiB at a time. A free 128-byte block among saved ones cannot be made writable
without them, so no design that protects saved values can reuse small blocks in place. It has to copy
the survivors. A hybrid could reuse only blocks of 4 KiB and more, and would need both mechanisms for
that. It was not built.

[heap.md](heap.md) had rejected a log on paper, for copying five bytes per byte written at 85% fill.
That estimate was about right (3.9 with uniform keys), but the conclusion was not: see the measurements.

## Decisions

**No directory.** The first plan ended each segment with a directory of its objects and their buckets.
At 8 bytes an object that is 3 to 12% of a segment of small values, which is more than all the slack of
a 95% full pool. It also needs private memory while the segment is open, and a read-back. An object's
header already has its key, its size and a check of its address. So objects and filler lines tile the
segment, and the cleaner walks them. A walk that reaches the end has provably seen every object. One
that meets a bad header hands the segment to an index audit.

**Close after the last commit.** A cleaner must not start while a commit can still link a block. Waiting
a grace period after the seal would not be enough, since a commit retries in new sections. Each session
lists its uncommitted blocks instead, and the owner closes a segment only when none lists it.

**Sealing waits for stores, not for commits.** A session holds its own mutex from reserving a block to
flushing it. The sealing thread has real-time priority and takes each such mutex, so a preempted writer
inherits that priority. Sealing past an unfinished store would get the node detached. Waiting for whole
commits would let one contended key keep every later value exposed.

**Drafts hold no block,** because an application may keep one for minutes. `allocate` only checks that
the node's drafts fit.

**Closed segments can be reopened.** Otherwise a program that joins, puts one value and leaves would use
16 MiB. Thirty such programs now share one segment. This also replaced abandonment, for racks with more
nodes than segments.

**One word for exclusion, overtaking and ABA.** A cleaner that owned its victim could not be overtaken.
It writes a claim word instead, and rechecks it inside each section that changes slots. Claiming a free
segment resets that word, so a stale cleaner fails its check. `models/segments.pml` checks this with two
cleaners, a reader, a failing writer and an audit, in 280,788 states. Each of its ten variants fails.

**Garbage counts, not live counts,** so that a commit writes nothing for its new block. Unlinks are
summed per segment and reported with the next sealing. The count is multiplied by an odd constant, so a
stray zero decodes as "all garbage" and causes a needless cleaning. A plain zero would have made the
segment look full for ever.

**Cleaning without pressure.** A log that cleans only when the pool is full touches all of its memory,
which is fatal for a sparse file. A segment that is 7/8 garbage is therefore cleaned at once. That costs
0.14 bytes for each byte written at 30% fill.

**A destroyed header.** No walk can find the slot of such an object. Moving it would make the next
segment unwalkable too. The audit replaces its slot with one that references no block and still reads
as `corrupt`.

## What went wrong

**The audit's correction of garbage counts,** three times. A failed node loses up to 32 ms of reports,
so the audit recounts each segment's linked bytes. Too low a count leaks a short segment for good.

1. Open segments were counted up to their sealed prefix, but the lost unlinks could lie beyond it. The
   simulator found that in 2 of 2,772 seeds. The audit now waits for two sealings of each.
2. Destroyed objects were counted as linked: 8 of 20,000 seeds.
3. A block that is unlinked after the scan passed counts twice, so the correction must be rounded one
   way or the other. I rounded down for an index above 32 MiB, fearing that a long scan would distort
   all counts. Replays with 1,000 nodes then leaked 12 to 98 MiB. The fear was wrong: the scan time
   grows with the pool, so the error is the same share at any size, and never exceeds the true garbage.

**The first rollback did not scale with the number of failed nodes.** It read their open segments whole,
and took over each with several round trips. For 31 of 32 nodes over TCP that was 2.95 s, and for 250
nodes behind a slow network 7.2 s.

| Option | Verdict |
|---|---|
| Stop the walk after 2 MiB without a header of the failed node | Not exact: 16 sessions that each store 1 MiB leave a longer gap |
| Record each insert in the node's record | One more store for each insert |
| **A commit window in the record** | One store for each MiB appended, and one in each sealing's round trip |

The windows of all segments are read in shared round trips, and the takeover moved to a thread without a
deadline. The simulator then found a recovering node that crashed between the two (seed 490), so the
recovery word got a state for "rolled back, but not taken over".

**One cleaning thread** bounds a node at about 2M moved objects a second, however many cores write.
Writers that wait for space now clean too.

**Prefetching in the cleaner gained nothing.** Prefetches of the buckets during the walk and of the slots
before their compare-exchanges, with smaller windows, gave 1.11 and 1.14M puts/s against 1.15 and 1.16M
at 92% fill. The profile is flat: a move is five passes over its bytes through the simulated cache, and
two cache misses. The prefetches were removed again.

**A survey for each claim** cost 112 to 158 µs at 262,144 segments, for 448 cold lines. A large pool now
reuses one survey for up to 16 claims.
