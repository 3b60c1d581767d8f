# A slow snapshot returned an expired value

**Found by** the review of the gateway's fixes, a model-run test. [The fix of a hang](snapshot-of-expiring-keys-hung.md) caused it, after 0.3.0.

**Symptom.** With round trips of 5 ms, an `MGET` of 20,000 keys returned a value together with another that was written 1.2 to 1.7 s after the
first had expired.

**Cause.** The snapshot checked the pool's time only in its first pass, but returned the state at the start of its last.

**Fix.** After the valid pass, it erases and hides each value that had expired 250 ms before that pass began. It looks those keys up again, and
repeats if one has a value, since a conditional write may have renewed it. The erases follow the comparison, so they cannot make the passes differ.
A time from after the pass would hide values that had not expired at the snapshot's instant.

**Cost.** Two lookups and an erase for each such value.

**Test.** `test_mget_returns_no_value_with_one_written_over_a_second_after_its_expiry`.
