# A large batch never returned beside atomic publishes

**Found by** the test of the library, a model-run test.

**How it showed.** A `get_batch` whose pass took over about 8 ms spun for as long as any node kept calling `put_atomic`: on its
keys, or on any keys if the batch had thousands of absent ones.

**Cause.** A repeated batch paused transactions once for each pass, and that pause expired after one epoch. On a slow link the
reader's own epoch lagged by more than that, so even a batch of two keys starved.

**Fix.** The pause word now names the last paused epoch. `TransactionPause` sets it twice the previous pass's duration ahead, at
most `renew_deadline`, and renews it between sections. It doubles after each failed pass, and no batch shortens another's pause.
The counts are loaded again after the pause, so one paused pass usually suffices. The rules that validate a pass are unchanged.

| Option | Verdict |
|---|---|
| A timeout | The reader would still fail because of a writer |
| Renew the old pause in each section | One section over TCP or a slow link outlasts it |
| Always pause for `renew_deadline` | Every reader that dies in a short batch would stop transactions for 1 s |
| Repeat only the changed lookups | Finding them takes a pass too, which a hot key fails again |

A pause that works could make `put_atomic` time out for a reader. Paused time therefore does not count against its timeout, for up
to four leases, except inside a read section. Pauses cannot follow each other for ever: a batch pauses only after it has seen commits.

**Tests.** `test_large_get_batch_returns_beside_atomic_publishes`, `Starvation.BatchReturnsBesideAtomicPublishes` and
`Starvation.LongBatchReturnsAndNoAtomicPublishTimesOut`.

**Cost.** A contended batch takes at least four passes, and all atomic publishes of the rack wait during the last. If the reader
dies then, they wait for up to `renew_deadline`. A batch that is not repeated is unchanged.
