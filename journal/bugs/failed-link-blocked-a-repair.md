# A failed link between a head and its incomplete tail stopped the shard

**Found by** the model-run test of several devices, from the code. The first seed of a test in virtual time confirmed it.

**Symptom.** The shard accepted no write until the link returned.

**Cause.** One end of a failed link is excluded, and proposes nothing. If that was the head, no rule removed either member: an
incomplete tail cannot take over.

**Fix.** The tail's device removes its own incomplete tail, if it cannot reach the excluded head and another device can.

**Cost.** The shard keeps one copy while its head is the excluded end.

**Test.** `FailedLinkTest.ShardServesWithoutTheLinkToItsIncompleteTail`.
