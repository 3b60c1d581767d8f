# Reads failed, waited or repeated because of expired values

**Found by** the model-run tests of the operator's tools and of values.

**Symptom.** After the loss of a shard, `export` wrote 269 of 4,896 readable values, with the exit code and the message of a complete rescue.
1% of the values had expired. A `get_batch` with one expired key failed as a whole.

**Cause.** A read erases the expired values that it finds. The pool was read-only, so the erase failed with the loss's `corrupt`, the scan returned
that at once, and the export took it for a finished scan with damage. The same erase had two more effects. It first finished the session's
asynchronous puts, which can wait for space. And each tombstone of an atomic erase repeated a whole batch, up to 64 times and then with `timeout`.

**Fix.** The erase exists to exclude a conditional write that saw the value before its expiry. A read now hides a version that no such write can
replace, whether or not it can erase it:

- Any expired value of a read-only pool.
- A tombstone. The read still erases it, but does not repeat.
- A version that appears only after the first repetition, because it had expired before it was published. So a read repeats at most twice.

The erase no longer starts asynchronous puts. A scan looks its expired keys up one by one, without the validation of a batch, and returns `corrupt` only
at its end. A thread of a command that gets no session fails with `unavailable`, also if the cause is `corrupt`.

**What remains.** The erase of an expired value waits for another call's reservation of its key, like any write. Exempting it would let readers
keep a large snapshot of expiring keys from ever finding two equal passes.

**Cost.** None.

**Tests.** `DeviceLoss.ExpiredValuesFailNoReadOfAReadOnlyPool` and `ReadBoundsTest.AReadOfAnExpiredValueStartsNoAsynchronousPut`.
