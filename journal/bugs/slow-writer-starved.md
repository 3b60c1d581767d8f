# A slow node's write never returned

**Found by** the history check, a model-run test.

**How it showed.** With round trips of 20 ms, `erase` of a key that another node put every 5 ms never returned, nor did `put` beside
conditional puts. `put_atomic` of such a key timed out on every call.

**Cause.** An attempt succeeds only if the slot stays unchanged for two round trips, and nothing made a faster writer yield.

**Fix.** A writer that has failed for an eighth of `renew_deadline` stores a `KeyReservation`: a Bloom filter of its busy keys with a last
epoch, in one word beside the signals. Every node loads that word with its lease renewal, and its writers of those keys wait until the
owner has finished or the word expires. No commit relies on it.

| Option | Verdict |
|---|---|
| Return `timeout` after a lease | The call would fail for ever instead, and `put` and `erase` would get a new error |
| Retry with the word that the compare-exchange returned | That is still one round trip old |
| Order a lost erase before the winning put | Another erase may lie between them, so two erases would remove one value. It does nothing for conditional winners |
| A tentative slot as the reservation | Needs a free slot, and looks like damage |

**Tests.** `test_erase_of_busy_key_returns_on_slow_node`, and the `Starvation` tests of erases, puts and atomic publishes.

**Cost.** Other writers of a reserved key wait for about two of the slow node's attempts, or up to `renew_deadline` if it dies. So do those
of about one unrelated key in 1,000, and of most keys if an atomic publish has dozens of busy ones. The rack has one reservation at a time.
A writer inside a section with a view [waits after that section](write-after-find-starved-a-slow-node.md). Each renewal loads one more word.
