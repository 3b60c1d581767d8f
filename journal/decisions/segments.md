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
That estimate was right, and the log is three times slower there. Tundra needs a quarter of that rate.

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

**The audit's correction of garbage counts,** four times. A failed node loses up to 32 ms of reports,
so the audit recounts each segment's linked bytes. Too low a count leaks a short segment for good.

1. Open segments were counted up to their sealed prefix, but the lost unlinks could lie beyond it. The
   simulator found that in 2 of 2,772 seeds. The audit now waits for two sealings of each.
2. Destroyed objects were counted as linked: 8 of 20,000 seeds.
3. A block that is unlinked after the scan passed counts twice, so the correction must be rounded one
   way or the other. I rounded down for an index above 32 MiB, fearing that a long scan would distort
   all counts. Replays with 1,000 nodes then leaked 12 to 98 MiB. The fear was wrong: the scan time
   grows with the pool, so the error is the same share at any size, and never exceeds the true garbage.
4. One unordered load fetched both the count and the prefix. An auditor that was preempted in it got an
   old prefix with a new count (seed 1203589). The counts are now loaded first.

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

## Well-formed stray words

A review asked of each control word whether anything confirms it before it decides about reuse. The
tests had stored into closed segments only, and had restored each slot before a cleaner ran. Four
words were trusted, and `PlausibleWordTest` lost saved values through each:

| Stray store | Effect | Fix |
|---|---|---|
| A smaller size class in a slot | The cleaner copied too few lines. The next walk followed the header's size past another key's copy, and freed it | Copies take their size from the header, which also repairs the slot |
| The kind of a page in a value's slot | The audit erased it as a damaged page, so the key read as absent | The audit also tries the header as a value's |
| A permission word that says retired, by a node that then fails | The takeover freed a live segment | Retiring marks the summary, at one more round trip for each cleaned segment |
| A shorter prefix in a cleaner's open segment | The takeover closed it there and wrote a summary to match. The next writer overwrote the copies | The summary follows each sealing of copies, in the same round trip |

Auditing every orphan would be simpler. But a clean leave would then cost an index scan, and an audited
segment cannot be reopened, although a failed cleaner's may be the only room for copies.

By reading, one case remains: a value's slot that a stray store turns into a page's or a tentative one
reads as `corrupt` only until an insert or a rollback clears it.

## Simulator campaigns

| Commit | Seeds | Violations, all since fixed |
|---|---|---|
| `cf4d63c` | 200,000 from 100,000 | A stray store into a recovery word hid segments from the takeover. A joining node's first lease was ahead of its first epoch |
| `4f23b1a` | 400,000 from 1,000,000 | That first lease again. Three leaked segments: an empty destination, and twice the audit's unordered load |
| `b0c6ab4` | 30,000 from 2,000,000 | None |
| `7a50557` | 20,000 from 3,000,000 | None |

## Measurements

`scale_scenario publish --nodes 32 --pool-size 4GiB --seconds 2`, with 64-byte values, on an idle
32-core machine. Commits `6974bd1` and `cf4d63c` ran alternately. The latter also has the first speed-ups
of the index and the fabric's new interface, so the heap's own share of a difference is not isolated.
Rates are million puts/s in each of three runs.

| Fill | Keys | Slabs | Segments | Ratio of medians | Bytes moved per byte written |
|---|---|---|---|---|---|
| 30% | Uniform | 22.9, 28.9, 29.6 | 23.8, 30.6, 30.6 | 1.06 | 0.13 |
| 30% | Zipf 0.99 | 25.4, 26.6, 28.2 | 28.7, 30.7, 31.5 | 1.16 | 0.14 |
| 50% | Uniform | 26.3, 25.1, 27.7 | 21.6, 25.1, 27.2 | 0.95 | 0.34 |
| 60% | Uniform | 22.3, 25.1, 27.0 | 18.9, 22.2, 22.5 | 0.89 | 0.63 |
| 60% | Zipf 0.99 | 26.4, 25.9, 26.0 | 22.2, 25.5, 27.4 | 0.98 | 0.41 |
| 85% | Uniform | 25.0, 22.9, 25.2 | 7.0, 7.5, 8.2 | 0.30 | 5.1 |
| 85% | Zipf 0.99 | 22.1, 23.4, 25.6 | 11.6, 13.7, 14.3 | 0.59 | 2.1 |

Tundra's 2M puts/s and 20M lookups/s at 85% fill, with 208-byte values, are served at Zipf 0.99 on 9.6
cores (slabs: 9.9). With uniform keys the three runs served 101%, 98% and 103% of the puts in their two
seconds, on 14.3 cores (slabs: 11.1), so writers there wait at times and catch up.

The rest ran on a machine with a load average above 100:

| What | Slabs | Segments |
|---|---|---|
| A claim among 262,144 segments | 50 ms | 65, 71, 72 µs |
| Rollback over TCP, index capacity 100M: one node, its recoverer too, 31 of 32 nodes | | 1.01, 1.14, 1.09 s |
| Hit ratios after a scan, and of a new working set | 100%, 100% | 100%, 100% |
| Hit ratio of Zipf images | 60.7, 61.4, 61.4% | 61.3, 60.7, 59.9% |
| Blocks in use at the first refusal, worst of five steps | 91.0% | 92.3% |

## What the log costs at 95% fill

A cleaned segment is unusable for a grace period, and a node with 50 ms round trips stretches that from
30 ms to about 300 ms. With values alone at 95%, a cleaner moves some 25 bytes for each one written, so
the 3% of spare segments run out. Slabs had only the replaced blocks in their grace period.

The other writers' rate in each second, over their rate before, in single runs on that busy machine. No
put was refused in any:

| Pool | 1 ms | 50 ms | Paused, after the fence |
|---|---|---|---|
| 4 GiB, 95% values | 0.57 | 0.47 | |
| 40 GiB, 95% values | 0.94, 1.26, 0.98 | **0.61, 0.55, 0.78** | 1.37, 1.20, 1.21 |
| 4 GiB, 50% values and 45% pages, with a fixed target of free segments | 1.07 | 0.43 | |
| 16 GiB, the same, with a target that grows to a quarter of the pool | 1.15, 0.98, 1.02 | 0.90, 1.12, 0.87 | 1.55, 1.82, 1.79 |

The aim was 0.8, and values alone miss it at 50 ms. The spare segments grow with the pool and the rate of
cleaning does not, so by the arithmetic a pool of 4 TB is far from this limit. That was not measured. The
healthy rate at 95% is 0.35M to 1.0M puts/s on five nodes, where slabs did 1.3M to 2M.

A prototype let a slow node renew in one round trip instead of two, so that it acknowledges sooner. It
gained nothing measurable and was dropped. At 4 GiB and 50 ms, with both builds running at once on the
busy machine, the worst seconds were 0.59, 0.45 and 0.34 with it, and 0.47, 0.54 and 0.43 without. The
slow node's own commits hold a section for three round trips either way.

## Left undone

- One node runs the whole audit. Sharing it would shorten a scan that nothing waits for.
- Victims are chosen by garbage alone. Weighing their age was not tried.
- The heap did not get shorter: about 4,000 lines replace 3,600. Commit windows, the validation of
  control words and the audit are new.

## Eight failures in 300,000 seeds

`rackpool-simulator --first-seed 5000000 --seed-count 300000` at 3402d6e had 8 failures, none with a wrong byte or an
early reuse. All reproduced on 6075d56. Renumbering the lines of one header then made six of them pass, so each cause has a
test in `tests/simulator/tests/reclamation_test.cc`, which failed before its fix.

| Seeds | Cause | Fix |
|---|---|---|
| 5127285, 5184747, 5198387 | An audit waited two leases for open segments to be sealed. A `put_atomic` kept them open, and waited for the audit's segments | The audit waits four sealing intervals |
| 5118489 | The auditor waited for admission while a takeover was due | That wait is deleted. The pause after each part already grows with congestion |
| 5193820 | A due segment was dropped for lack of a destination. Its count also stayed 6 lines short, probably because an audit had stopped waiting for its owner | A retry after a lease. An unsealed tail counts as uncertain |
| 5274775 | By reading: a stray store into the generation made the audit take the segment for reused | Only a count or a prefix that has fallen proves a reuse |
| 5126193 | On a congested link, the cleaner paused before each of some 90 due segments | One pause for each batch |
| 5252064 | An allocation counted 2 ms of sleep towards its timeout, but not the 20 ms pause that followed, so each refusal took five leases | Pauses count |

## Certain and uncertain garbage

After two kills, `status` showed 50.8% used where values took 59.6%. I had rounded the audit's correction up, on the
argument that too much garbage only causes an early cleaning. But status, quotas and the choice of victims read the same
count, and its error was every unlink during the audit, including its wait of up to two leases.

Rounding down errs by at most the 32 ms of reports that the failed node lost, but leaks short segments. The audit now records
both bounds. The lower one is added as garbage, after a wait in which healthy nodes report theirs. The difference goes into the
half of the garbage word that value segments did not use. A segment is due once its uncertain bytes could be all that it holds.
With no concurrent unlinks the two bounds are equal.

Not built: repeating the audit until nothing is uncertain, which never ends under load.

## One kill a second

At 85% fill, one kill a second cut the other nodes' puts to a tenth. I first suspected the audit's excess garbage, but the
rate stayed there after that fix. On the mapped file, a killed node was fenced only at its deadline of 1 s, so every grace period
took a second, and the spare segments were used once in each.

The node that scans the leases now tests the file lock of the incarnation with the oldest heartbeat, if that lags by three
ticks, and detaches it if the lock is free. That is at most one system call in a tick. Testing the others would gain nothing
while the oldest holds the grace period back.

`scale_scenario slow-node --nodes 4 --fill 85 --faults restarts --seconds 4` gives the other nodes' rate in each second, over
their rate before. The pool has 1 GiB, and the runs alternated on a 32-core machine with a load average near 100.

| Before | After |
|---|---|
| 0.09, 0.12, 0.14, 0.09 | 0.97, 1.33, 0.95, 1.23 |
| 0.21, 0.12, 0.08, 0.11 | 1.11, 1.15, 0.92, 1.30 |
| 0.08, 0.10, 0.16, 0.11 | 1.07, 1.44, 1.15, 1.36 |

A node that is paused, or whose host has died, cannot be told from a slow one, and still holds reuse back until its deadline.
