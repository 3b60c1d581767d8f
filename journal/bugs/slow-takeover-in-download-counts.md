# Two image tests that failed once on busy cores

`SingleDownloadTest.WithMoreColdImagesThanLockWordsAndPermits` downloaded one of 100 layers twice, under the address sanitizer.
About 120 further runs on one to sixteen contended cores did not repeat that. A delay of 1 ms on one node's link to the pool did, in 3 of
4 runs: the other node finds it over 3 times slower and takes its loads over, as documented. On busy cores the executor can delay one
node's round trips that much. The original failure left no log of a takeover, so this cause is inferred from the equal symptom.

Every test of the store that counts bytes on several nodes had this exposure. Their fixture now turns `replaces_slow_loader` off, with
which the delayed runs passed 8 of 8, and they reserve no cores. `tests/system/test_slow_loader.py` tests the takeover itself.

Those runs also showed that the mock registry's backlog of 64 made some of 200 connections time out.

`LargeZstdWindowWaitsForTheMemoryBudgetAndOtherLayersDoNot` had a retry timeout of 1 s of real time, for the read that must fail. It also
applied to the read that must succeed, whose fetch took 4 s under the thread sanitizer. The test now runs on virtual time.
