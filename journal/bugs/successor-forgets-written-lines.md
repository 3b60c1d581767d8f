# An executor's successor accepts an overwrite of an unsealed value

**Found by** a model-run review of the promises. It is open: these options were designed, but none was built.

**Symptom.** An executor is killed. Until the writer next seals its segment, at most 100 ms later, a well-formed request of that writer for a line that
it has already written is executed. The saved value then reads as `corrupt`. It takes two faults within that time: the executor's, and damage to the
node's append position.

**Cause.** `WrittenLines` is the executor's private memory.

| Option | Why not |
|---|---|
| The successor denies all writes to open segments | Each node that was writing is fenced, against the promise that an executor is replaced without a fence |
| It treats the lines below the highest written one as written | A node's threads write their blocks out of order, so healthy nodes are fenced |
| It parses the objects behind the sealed prefix | A reused segment has valid objects of the same incarnation from its earlier use, with the same effect |
| It asks the node | The node's memory is what is damaged |
| The bitmaps move into a shared file beside the session record | It needs no format, but covers only `file`. A successor repeats a round that has no log, so a line that was marked and not yet stored would fence a healthy node: the marks would need the redo log too |
| The bitmaps move into the pool | It would work. It needs a new pool format, with 1/512 of a segment for each open segment of each port, and a store and a flush in every round that writes lines, covered by the redo log |

**Test.** `FileExecutorTest.SuccessorDeniesAnOverwriteOfAnUnsealedLine`, which is expected to fail.
