# After a registry outage, a node that waited for another's refetch failed its read

**Found by** the model-run test of images.

**Symptom.** Two nodes read an evicted page during an outage of 12 s. The download that followed ended after
`images.retry_timeout`. The node that waited for it gave `EIO` at the timeout.

**Cause.** A retry ignored the lock holder's progress, because the waiter could not distinguish it from nodes that
acquire the lock in turn and fail.

**Fix.** `SingleFlight::on_holder_progress` passes on a holder's reports, except the one that its acquisition causes.
A fetch counts them like bytes of its own.

**Test.** `RefetcherTest.LongWaitForAnotherNodeAfterAnOutageFailsNoRead`.

**Cost.** If the registry fails again, the waiter's `EIO` comes later by the duration of the holder's transfer.
