# After `restore`, values stopped expiring and backups lost them

**Found by** the model-run test of the operator's tools.

**Symptom.** After `rackpool restore`, a value was served 10 s after its expiry time. `export` recorded every expiring value as expiring at once, so
`import` skipped one with 24 h left.

**Cause.** The restore zeroed the pool's time and the sweep's signal. Nodes took a zero word for a pool without expiry, and an export took an unknown
time for the latest one.

**Fix.** `restore` keeps both. A read of an expiring value also [asks the executor](../decisions/executor-clock.md), which starts a missing time from
its wall clock, or fails. That repairs pools which 0.3.0 has restored.

**Tests.** `test_restore_keeps_the_time_and_the_sweep`, and `ExpiryTest.AZeroedTimeLineResumesFromTheWallClock`.

**Cost.** None.
