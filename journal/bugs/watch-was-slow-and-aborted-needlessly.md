# `WATCH` was slow, and aborted without a write

**Found by** the model-run tests of [the placeholders](watch-missed-a-short-lived-key.md). It was J30.

**Symptoms.** A `WATCH` of 10,000 absent keys took 16.8 s on three devices. A library's `put_atomic` that only checked or erased a watched absent
key aborted the `EXEC`.

**Causes.** Each key had a transaction of its own. An atomic check of an absent key publishes a tombstone, which replaced the placeholder.

**Fix.** Registration, renewal and release share one batch of 256 lookups and conditional writes, and repeat only the keys that conflict. That
`WATCH` takes 0.43 s, and its release 0.46 s (one run, on a busy machine). A library's tombstone leaves a placeholder in place: the transaction
marks the slot as for a check, and the tombstone becomes garbage.

**Cost.** None measured.

**Tests.** `test_watch_and_del_share_their_round_trips`, `PlaceholderTest.AtomicChecksAndErasesOfItsKeyKeepIt`.

## What cannot be fixed

A dead gateway's placeholders hold their quota for 10 s, and a watch that is not renewed for 5 s may abort. The pool cannot tell a stalled
gateway from a dead one. So some time must pass before it frees a placeholder, and a longer stall loses it. The key's writes then leave no trace,
so that `EXEC` must abort. Another time to live only moves both limits together. Tying placeholders to the node's lease would free them sooner, but
abort every watch after a pause of 1 s.
