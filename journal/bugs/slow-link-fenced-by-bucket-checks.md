# One batch or scan got its own node fenced on a slow link

**Found by** the history check and the test of the library, both model-run tests.

**How it showed.** On `file` without protection keys and with 1 to 3 ms of delay, one `put_batch` of 256 new keys kept its read
section open for over 1 s. So did a batch of misses or a scan, once the index was or had been full.

**Cause.** Each insert updated its bucket's checksum in two round trips of its own. A bucket without a valid checksum was verified in
two for each slot. No limit of a section counted either.

**Fix.** `ChecksumUpdater` applies all updates of an attempt together, in at most eight round trips. A bucket's objects are verified
together, in two. `SectionBudget` then bounds all remaining round trips of single keys by time, an eighth of `renew_deadline`. That also
covers what the search for this mistake found on every back end: fingerprint collisions, damaged objects, other keys' markers, and the
lost races of a `put_batch` of busy keys. Lookups and writes beyond it are repeated singly, and a scan ends its step. An atomic publish
must plan all keys at once, so it remembers the buckets that earlier attempts have verified.

| Option | Verdict |
|---|---|
| Count round trips, as for markers | Needs an estimate for each kind of slot, and also defers where round trips are cheap |
| Store the right checksum after a verification | Readers would write, and a concurrent update would apply its difference twice |

The simulator then found that an export, whose section retains references, failed with `timeout` when its lookups were deferred (seeds
3243 and 902002076). It now halves its batch and continues.

**Tests.** `test_put_batch_does_not_fence_slow_node` and `test_buckets_without_checksums_do_not_fence_slow_node`.

**Cost.** Such calls are still slow: a miss in buckets without checksums takes five round trips of its own, and a scan two for each bucket.
After `find`, a batch that needs over 250 ms of such round trips fails with `timeout`. A slow writer that loses seven races for a checksum
leaves that bucket without a valid one.
