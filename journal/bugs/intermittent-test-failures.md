# Five tests failed intermittently through their own faults

**Found by** runs of `.ci/run` and of its stages on busy cores.

| Test | Cause | Change |
|---|---|---|
| `test_running_nodes_refuse_an_older_pool_that_has_no_witness` | It read the times of all witnesses of the machine, while another test's new pool deleted an obsolete one | It shares `list_witnesses`, which skips deleted entries |
| `test_a_backup_of_a_small_full_pool_imports_whole` | Its expected failure was strict, but it passed once | The mark is not strict |
| `VisitorThatBecomesSlowDuringALargeBatchIsNotFenced` | It published 12.8 MB without polling the amender, whose section may last 1 s | It polls until the commit |
| `SlowAmenderFailsInsteadOfAnAtomicPublish` | The same with 9.6 MB | The same |
| `BlockedReadsAndTheirRepeatsFailWithinOneTimeout` | Under the address sanitizer its 100 threads cause about 190,000 page faults, and missed 3 s on a busy machine | CTest runs it alone |

No assertion, limit or size changed. With 12 copies on one core under the thread sanitizer, the third test failed 11 times before
and never after, and the fourth 10 times before and 5 times after. The third still fails without the check that it covers.

**Cost.** About 5 s in each CTest stage.
