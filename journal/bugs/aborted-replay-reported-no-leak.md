# An aborted replay reported `leaked_bytes: 0`

**Found by** the review of the journal, by reading.

**Cause.** A replay that ends early with violations still writes its report, and the field's default was zero.

**Fix.** The field is `null` until the measurement has ended, and the summary says "not measured".

**Test.** `ReportTest.LeakThatWasNotMeasuredIsNull`.

**Cost.** A reader of such a report must accept `null`.
