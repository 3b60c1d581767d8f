# A mirror's status 400 turned the registry's 404 and 403 into an outage

**Found by** the test of the operator's tools, a model-run test. A pull of a missing or denied image exited
with 1 instead of 3 or 7, and a denied read failed only after 120 s.

**Cause.** Every `io_error` of a mirror outranked the registry's answer, also a permanent status or a refused redirect.

**Fix.** Only an outage or an invalid certificate, TLS file or token response does.

**Test.** `test_registry_answer_outranks_permanent_mirror_error`.

**Cost.** If only the mirror has a blob and wrongly answers 400, a read fails at once.

**Replaced test.** `PermanentErrorOfAMirrorOrUrlIsReportedWithoutARetry` required exit code 1 for a denied blob, against the
documented 7. Its successor requires the denial, with the same count of requests. `test_denied_blob_outranks_permanent_mirror_error`
shows that for a pull.
