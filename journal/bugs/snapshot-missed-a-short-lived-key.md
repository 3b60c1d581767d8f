# A snapshot missed a key that was inserted and erased between its passes

**Symptom.** A writer kept at least one of `a` and `b` present, yet `MGET a b` could return two nils. The simulator found it in 2 of 10 seeds.

**Cause.** `get_snapshot` compared the versions of two passes, and an absent key has none.

**Fix.** Each erase of a value raises its key's overwrite stripe first. A snapshot compares the stripes of its absent keys from before one
pass to after the next. Unrelated erases share the 184 stripes, so a snapshot that they keep failing makes all erases wait for a few ticks.
An atomic publish of checks could not serve as that fallback, since it is limited to 64 keys.

**Test.** `SnapshotTest` in the simulator.

**Cost.** One addition for each erase: in the request of its compare-exchange on one device, and in a round trip of its own on several.
A snapshot with an absent key loads the stripes after each pass.

**`WATCH` still has this defect (G1).** `EXEC` only checks that the key is absent at its commit, so it can overwrite an update that a
short-lived lock key guarded. Finer or per-tenant erase counters and a registration of watches are untried. These options were rejected:

| Option | Why not |
|---|---|
| Compare the stripes | By calculation, 100,000 erases/s of any tenant abort 42% of the watches of 1 ms, and 1,000 erases/s abort 99.6% of those of 1 s. One tenant could stop another's transactions |
| `WATCH` inserts a tombstone | A read would need quota and a writable pool. The `GET` that usually follows erases the tombstone, and so aborts the transaction |
| Each erase leaves a tombstone | It would have to stay for as long as any watch may last, so erasing would not free a full index |
