# A full group of asynchronous puts waited for a further call

**Found by** the model-run tests of values and of the core.

**Symptom.** After exactly 256 calls of `put_async`, no other node saw any of them, although the manual says that such a group is sent.

**Cause.** `PutQueue::submit_put` compared the group's size with its limits before it appended the put.

**Fix.** It sends a group as soon as that has 256 puts or 64 KiB.

**Cost.** None.

**Test.** `ReadBoundsTest.AFullGroupOfAsynchronousPutsIsReadableWithoutAFurtherCall`.
