# A pause of a node counted as an outage of the registry

**Found by** the model-run test of images.

**Symptom.** A node was paused for longer than `images.retry_timeout` while a read waited for a refetch. The read got `EIO`
right after the resume, although the registry had never failed.

**Cause.** The fetch had been paused too, so it looked stalled, and the timeout counted all time since the read's arrival.

**Fix.** Waiting reads poll every 50 ms. If no read of the node polls for over 1 s, the excess extends the timeout of every
read that had arrived, including queued ones. The first second still counts, so slow polls cannot make a read wait forever.

A first version also took the time between a read's arrival and its first poll for a pause. That broke the rule that the
timeout counts from the arrival (`ChainTest.TimeoutCountsFromTheArrivalOfARead`). So a pause that begins while no read
waits for a page still counts. Such a read gets one attempt, and succeeds if the registry responds within 1 s.

**Test.** `test_reads_succeed_after_a_pause_longer_than_the_retry_timeout`, in which all 40 reads failed without the fix,
and `PauseHistoryTest`.

**Cost.** During an outage of the registry, `EIO` comes later by the length of each pause, and by the time beyond 1 s for
which a lost pool blocks all polls.
