# An executor's successor accepted an overwrite of an unsealed value

**Found by** a model-run review of the promises.

**Symptom.** An executor is killed. Until the writer next seals its segment, at most 100 ms later, a well-formed request of that writer for a line that
it has already written was executed. The saved value then read as `corrupt`. It took two faults within that time: the executor's, and damage to the
node's append position. A native standby and a promoted tail had the same gap.

**Cause.** `WrittenLines` is the executor's private memory.

**Fix.** Each successor rebuilds it. No format or protocol changes.

- **Rings.** `WrittenRangeTable` keeps each unsealed range in one word, and a write that continues a range only extends that word. A native pool has the table in the
  unused rest of the header's huge page, and a `file` pool in its session record. The words are stored after a round's lines and before its log. So they need no
  redo: a successor that repeats a round finds a listed line with the request's own contents, which it accepts.
- **A predecessor of 0.3.0** frees segments without clearing their ranges, which would fence their next writer. Its log header lacks a new flag, and the successor then clears the table.
- **Devices.** A complete tail marks the lines of its records. A copy also has the lines of a segment's earlier use, so its last item lists the marked ranges instead. A tail of 0.3.0 ignores those bytes.

| Rejected option | Why |
|---|---|
| The successor denies all writes to open segments | Each node that was writing is fenced, against the promise that an executor is replaced without a fence |
| It treats the lines below the highest written one as written | A node's threads write their blocks out of order, so healthy nodes are fenced |
| The same, and the executor fills each gap with a pattern | It nearly doubles the stores for a node with several threads, and a wrong gap would destroy saved values |
| It parses the objects behind the sealed prefix | A reused segment has valid objects of the same incarnation from its earlier use |
| The node's link keeps a second record | The node's memory is what is damaged |
| The 2 KiB that each port's response area has unused | Each large value leaves a gap, so 255 ranges last for 1 MiB |
| Bitmaps in the address space | They need a new pool format. An earlier reading took this for the only complete fix, because it stored the marks before the lines |

**Bounds.** The table has 261,632 entries, and a copy lists 16,384 ranges. A further range is protected by the running executor only. Values just above 4 KiB need the
most, two entries each, so one executor at 4 GB/s takes 130 ms to fill the table, and sealing empties it every 32 ms. A `file` executor has no table if `/dev/shm`
cannot hold it, and a logout that deletes the session record clears it.

**Cost.** 2 MiB of `/dev/shm` for a running `file` pool, and one more fence in a native round that writes lines.
In four alternating runs of `bench/commit` with one node on a loaded machine, `native` did 268,000 to 330,000 single puts a second instead of 303,000 to 373,000.
On `file`, any difference was below the noise.

**Tests.** `FileExecutorTest.SuccessorDeniesAnOverwriteOfAnUnsealedLine`, `SuccessorKnowsExactlyTheWrittenLines` on `file` and `native`, and `PromotedTailTest`.
`KillsFenceNoWriterOfWriteOnceSegments` and `SuccessorIgnoresTheWrittenRangesAfterARoundOfAnEarlierRelease` guard against false fences. The native simulator now
writes and overwrites write-once segments while hosts fail.
