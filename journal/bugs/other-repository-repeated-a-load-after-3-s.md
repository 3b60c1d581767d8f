# Another repository's pull repeated a load after a stall of 3 s

**Found by** `SingleDownloadTest.ForRepositoriesThatShareALayerAndStartTogether` under the thread sanitizer, with 45% of modelled steal time in bursts of up to 400 ms.
Its eight pulls each downloaded the layer, and took 26 to 46 s.

**Cause.** P8 allows a second download after a stall of 10 s, but a pull from another repository of the registry waited for only 3 s without a report. That the
slowed loader paused so long is inferred: no other rule lets that test download again. Each further load then slows the others.

**Fix.** That timeout is 10 s too. The original run was not repeated with it.

**Test.** `SingleDownloadTest.ForAnotherRepositoryWhileTheLoadPausesForLessThanTenSeconds` fails without the fix.

**Cost.** A stalled repository delays another one's pull of a common layer by 10 s instead of 3 s.
