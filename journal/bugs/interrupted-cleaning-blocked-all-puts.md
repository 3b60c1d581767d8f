# An interrupted cleaning made the pool refuse every put

**Found by** the model-run test of the core.

**Symptom.** An application that overwrote values in a pool with 75% or more of live values was killed, or left a 32 MiB
pool. From then on every put failed with `full`, also with 79% of the pool free and after a restart of the rack.

**Cause.** One node's cleaners could take the whole reserve as destinations. After the interruption no segment was free,
and the rest of a victim fitted only into the tail of its destination. Writers reopened and filled that tail. A kill also
wasted it, with up to 1 MiB of copies that were sealed but not linked.

**Fix.**

1. [A node leaves the last spare segment](paused-cleaner-blocked-all-puts.md) while it has an unfinished victim.
2. While no segment is spare, a writer's search reopens no tail.
3. A cleaner that leaves no segment spare links its copies in batches of a quarter of its destination's slack.

With only the first two, 225 kills in 64 MiB and 141 clean exits from 32 MiB caused no refusal. But 32 MiB, which has a
reserve of one segment, still refused puts after 1 to 47 kills in 8 of 15 short runs. With the third, it refused none after 574 kills in five
runs, nor did the default 1 GiB on `tcp` after 98.

**Test.** `CleaningReserveTest.InterruptedVictimIsFinishedBeforeAPutTakesTheTail`, which needs both 2 and 3.

**Cost.** While cleaners hold the whole reserve, a put that needs another segment waits for them instead of taking a
tail. Each smaller batch adds a filler of up to 4 KiB. Throughput was not measured.

**Open.** These refusals remain, until nearly all values of one segment are erased:

- The cleaner of the last spare segment is killed, and its victim has under about an eighth of garbage. Smaller batches
  would spend that garbage on fillers (`PutSucceedsAfterAnInterruptedCleaningOfADenseSegment`). By the code, a value that
  is larger than the slack, or several kills on one victim, can do the same. A reserve of one segment (4 to 19 segments)
  needs one kill for this; a larger one needs several nodes to fail before a cleaning finishes.
- A pool of 2 or 3 segments has no reserve (`PutSucceedsAfterErasesInAPoolOfTwoSegments`). One was not tried: it would
  take a half or a third of the capacity, and such pools' backups could not be imported.

By the code, a writer also skips the search if it can reopen the segment that it had last, which may since have become a
destination.

**Closed** by [abortable cleaning](../decisions/abortable-cleaning.md), which keeps only the rule about the last spare segment.
