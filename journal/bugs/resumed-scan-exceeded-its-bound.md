# More than 1,024 values followed a `visit` that returned false

**Found by** the model-run test of values.

**Symptom.** In an index that was 90% full, up to 1,027 values followed.

**Cause.** A step of the scan checked its limit only before each bucket of eight slots.

**Fix.** A step begins no bucket that could exceed the limit.

**Cost.** None.

**Test.** `ReadBoundsTest.AtMost1024ValuesFollowAVisitThatEndsAResumedScan`.
