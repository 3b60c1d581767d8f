# A change count or a serial number recurred

**Symptom.** A batch of lookups saw half of an atomic publish if the page of the change counts was lost during it, or after exactly 2^32 commits.
An export missed a commit whose 25-bit serial number equalled the last one that it had acknowledged.

**Cause.** The two counts shared a word, and zero was a valid overwrite count and stripe. An acknowledgement outlived 2^25 aborts.

**Fix.** Each count has 64 bits and starts at 2^48. A lower one counts as changed, and the reader that meets it adds a random amount, so writers
need no check. A marker has no room for a longer serial number. Instead a writer skips one that a follower's word already acknowledges, which costs
a load for each follower after an abort.

**Tests.** `ChangeCountTest`, `LostDescriptorTest.LostCommitCountValidatesNoPassThatOverlapsACommit`.
