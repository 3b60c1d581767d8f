# Torture failed at 1,000 `file` nodes, and two fixes were undone

**Found by** `test_rack_keeps_every_promise[file-1000]` and reruns of its command. The machine was slow: 135 to 341 s of stolen processor time in each rerun.

| Source | Seed | Duration of the load | Result |
|---|---|---|---|
| 48fc1f4 | 1361709627 | 81 s | Two healthy nodes fenced, at lags of 28 and 29 epochs |
| 48fc1f4 | 1361709627 | 69 s | Passed |
| 48fc1f4 | 11 | 54 s | Calls blocked for 22 s, a failed audit, one healthy node fenced, and 836 violations of linearizability |
| The same without a0584ac | 11 | 40 s | Passed |
| 4f5d77c | 1361709627, 11 | 46 s, 35 s | Passed |

**Cause.** Unknown. The three printed violations of linearizability lie in the 3 s after the blocked calls ended. Whether they are wrong answers or
come from the checker was not examined, and the run wrote no history.

**Change.** A wrong answer is worse than a refused put or a late fence, so the two changes to leases and cleaning since 4f5d77c are undone: a0584ac, which
expired leases by their lag in epochs, and 4a0b3b7, which kept room for cleaning, with its tests. No run shows that either was the cause.

**The violations came from the checker.** A run that aborts delivers its last calls with the final watermark. The register checker then forgot each key's
writes but kept its observations, and `finish` judged those again, as reads that no write explains. Stopping one of 4 nodes for 22 s gave 707 to 782
reports in three runs, and none with the fix. The guess that one of the two commits gave wrong answers was wrong, and both are restored.
`RegisterTest.AcceptsAnAbsenceInASliceWithTheLastWatermark` fails without the fix. A failed run now keeps its history.
