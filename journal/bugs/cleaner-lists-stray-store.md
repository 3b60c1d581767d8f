# A stray store into the cleaner's lists destroyed saved values

**Found by** the test of the core's fixes, a model-run test.

**Symptom.** An application repeatedly stored zero to one word of its own heap. Up to 4 of another tenant's 300 values became `corrupt`.

**Cause.** The cleaner [verified its copies](cleaner-buffer-stray-store.md), but not its lists of objects and of slot changes, which stay in
the heap while the copies are stored. A damaged operand was written to a slot. A damaged offset or expected word made the compare-exchange
fail, which counted as a lost race, so the victim was reused while the slot pointed into it.

**Fix.** Each object has a checksum from the moment that the walk finds it. The slot changes have one that is verified immediately before and
after their execution. A mismatch ends the attempt, and the victim is not retired.

**Limit.** A store that hits an operand between the first verification and its compare-exchange still reaches the slot. On `tcp` that includes
the send buffer. The slot is not restored, because the damaged word may equal that of a concurrent erase. Any check in the node is followed by
a load from writable memory, so only the executor could close the gap, with a checksum that the protocols lack. [A second walk](cleaner-scratch-stray-store.md)
covers the walker's buffers.

**Test.** `CleanerListTest`. Its `OperandDamagedDuringExecutionIsNotWrittenToASlot` shows the limit, and is expected to fail.

**Cost.** 8 more bytes and about 24 hash steps for each moved object, and no round trip. It was not timed.
