# A paused native writer stopped every put in the rack

**Found by** the model-run test of the core.

**Symptom.** On `native`, an application with 8 writing threads was paused in a 1 GiB pool with 70% or more of live values.
Every put of the other nodes failed with `full` until it resumed, with 283 MiB free.

**Cause.** A node runs up to 8 cleaners, which could take the whole reserve of 3 segments as destinations. A native fence
quarantines them, so no other node had a destination.

**Fix.** A cleaner takes the last spare segment only if no other cleaner of its node has taken a free one for an
unfinished victim. The script that had shown the refusal at pauses 1 and 37 then showed none in 200 pauses.

**Test.** `CleaningReserveTest.SecondCleanerOfANodeLeavesTheLastSpareSegment`.

**Cost.** At the limit for values, a node runs one cleaner fewer. Throughput was not measured.

**Open.** A pool of 4 to 19 segments has a reserve of one, which a paused cleaner can still hold
(`PutSucceedsWhileAPausedCleanerHoldsTheOnlySpareSegment`). By the code, so can several paused nodes with a larger reserve.

**Closed** by [abortable cleaning](../decisions/abortable-cleaning.md), which keeps only the rule about the last spare segment.
