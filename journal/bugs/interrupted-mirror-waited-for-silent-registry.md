# One closed connection at a mirror cost all attempts at a silent registry

**Found by** the test of the operator's tools, a model-run test. A mirror streamed for 3 s and closed the
connection while the registry was silent. The read took 80 s.

**Cause.** An attempt's whole duration counted as a stall, and the registry then got all its attempts before the
mirror resumed.

**Fix.** After progress, only the longest interval without bytes counts. After a real stall, each later endpoint gets
one attempt before the mirror resumes, and its other attempts afterwards.

**Test.** `TransferTest.ResumesAtMirrorAfterLongTransferIsInterrupted` and the test after it.

**Cost.** If the registry's one attempt fails, its retries wait for one more stall of the mirror.
