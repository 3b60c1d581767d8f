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

## What remains

A dead gateway's placeholders hold their quota for 10 s, and a watch that is not renewed for 5 s may abort.

Only one case is forced. A node that is fenced for longer than some timeout cannot be told from a dead one, so its placeholders must go. The key's writes then
leave no trace, so that `EXEC` must abort. The model-run test of the fixes for the gateway argued that the rest can be fixed. None of this was tried:

- While a node renews its lease, the pool can tell its stalled gateway from a dead one. A slow command or [a busy event loop](busy-gateway-aborts-watches.md) is
  such a stall. Renewal on another thread has since fixed that.
- A timer alone loses the watches of a stalled gateway, and the lease alone aborts every watch after a pause of 1 s. Keeping a placeholder while the lease lives,
  and for 10 s after it, has neither drawback.
- The memory must be held for a while, but the quota need not be: a write that lacks room could evict the placeholders of a fenced node. That aborts only the watches
  of fenced nodes in a full quota, and the manual already allows an abort when the tenant is out of bytes.
