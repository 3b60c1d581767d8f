# A mirror's status 400 turned the registry's 404 and 403 into an outage

**Found by** the test of the operator's tools, a model-run test. A pull of a missing or denied image exited
with 1 instead of 3 or 7, and a denied read failed only after 120 s.

**Cause.** Every `io_error` of a mirror outranked the registry's answer, also a permanent status or a refused redirect.

**Fix.** For manifests and refetches, only an outage or an invalid certificate, TLS file or token response does.

**Test.** `test_registry_answer_outranks_permanent_mirror_error`.

**Cost.** If only the mirror has a blob and wrongly answers 400, a read fails at once.

**Open.** If the registry serves the manifest but refuses a blob, the pull still exits with 1
(`test_denied_blob_outranks_permanent_mirror_error`). `TransferTest.PermanentErrorOfAMirrorOrUrlIsReportedWithoutARetry`
requires that.
