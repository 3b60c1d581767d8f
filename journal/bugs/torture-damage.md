# One wild store excused all later damage in a torture run

**Found by** the review of the journal, a model-run test.

**Symptom.** After the first wild store, torture accepted every `corrupt` scan, every key that such a scan lacked, and every checksum
mismatch of a value. A bulk run judged a `corrupt` result only for the keys that have a history, one in 251.

**Cause.** A scan and a mismatch name no key, and a damaged value keeps its damage when the cleaner moves it.

**Fix.** Each of them needs an exposed value: one that was in its writer's fault box during wild stores, and is not known to be superseded. A key
that a damaged scan lacks must be absent or exposed itself. A bulk client keeps its latest second of writes, and its node records them before
it issues wild stores.

**Not changed.** A load of over 500 ms, and of over three times its successor's duration, still excuses that successor. The promise allows this
takeover. A minimum delay between the two starts would report correct runs, because a holder can starve between taking its lock and loading.

**Tests.** `AcceptsDamagedScanOnlyAfterAWildStore` and `ValueNeedsAnEarlierWildStore` now reject a history that they accepted.
`DamagedScanMayLackOnlyAnAbsentOrExposedKey`, `CorruptKeyWithoutAHistoryNeedsAnExposedWrite` and
`MovedValueExplainsAMismatchOnlyUntilItIsSuperseded` are new. Twelve runs on the three back ends passed, one of them with 160 `corrupt` reads of keys without a history.

**Cost.** A bulk update reads the clock and takes an uncontended mutex. Each series of wild stores adds a second of its node's bulk updates to the history.
