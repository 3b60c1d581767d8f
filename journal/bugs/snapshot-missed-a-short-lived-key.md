# A snapshot missed a key that was inserted and erased between its passes

**Symptom.** A writer kept at least one of `a` and `b` present, yet `MGET a b` could return two nils. The simulator found it in 2 of 10 seeds.

**Cause.** `get_snapshot` compared the versions of two passes, and an absent key has none.

**Fix.** Each erase of a value raises its key's overwrite stripe first. A snapshot compares the stripes of its absent keys from before one
pass to after the next. Unrelated erases share the 184 stripes, so a snapshot that they keep failing makes all erases wait for a few ticks.
An atomic publish of checks could not serve as that fallback, since it is limited to 64 keys.

**Test.** `SnapshotTest` in the simulator.

**Cost.** One addition for each erase: in the request of its compare-exchange on one device, and in a round trip of its own on several.
A snapshot with an absent key loads the stripes after each pass.

`WATCH` had [the same defect](watch-missed-a-short-lived-key.md).
