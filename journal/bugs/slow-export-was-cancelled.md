# A slow export beside large atomic publishes was always cancelled

**Found by** the review of the journal, a model-run test.

**How it showed.** With round trips of 20 ms, beside a writer of 64 values of 256 KiB, every export exited with 4.

**Cause.** The amender read 1 MiB for each poll, however long a round trip took, so one publish cost it more than the 1.5 s that writers wait.

**Fix.** A batch grows up to 16 MiB while it takes less than a quarter of `renew_deadline`. If the visitor becomes slow, the rest of the batch is read
again later, so that the section still advances.

**Tests.** `test_slow_export_completes_beside_atomic_publishes`. `AtomicVisibilityTest.VisitorThatBecomesSlowDuringALargeBatchIsNotFenced` guards the larger batches.

**Cost.** Up to 15 MiB more memory in an export beside large atomic publishes.

**Limit.** An export is still cancelled if it cannot read the changed values within 1.5 s, or fenced if two polls outlast its read section. In one run each, it
completed with round trips of 30 and 40 ms, and was fenced with 60 ms (`test_very_slow_export_completes_beside_atomic_publishes`).
Some such limit must exist. The export needs all keys of one publish at one version. It can keep a version by holding writers back, which their timeout
bounds, or by keeping replaced blocks from reuse, which `renew_deadline` bounds. Only a snapshot inside the pool would avoid both, and needs a new format.

**A failed attempt at 60 ms.** The export loaded the keys of all descriptors in one round trip instead of up to nine, and always read 16 MiB at once. It was still
fenced in 5 of 5 runs, and at 40 ms it failed twice in two runs, on a loaded machine. By the code, the section must span two polls of four round trips and the
lookups between them. Reading the values on another thread would shorten that, but only move the limit to the 1.5 s for which writers wait.
The change was not kept.
