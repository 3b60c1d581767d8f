# A mirror's error page failed reads at once, if the registry refused the node

**Found by** the model-run test of clients.

**Symptom.** A node had credentials only for a mirror, which sent a maintenance page with status 200 for 3 s. A read of an evicted page got `EIO` within 0.1 s.

**Cause.** The client refused the page for its size, asked the registry, and returned only that 401. A read treats a refusal as final. A 404, a fill and a pull took the same path.

**Fix.** If any endpoint has sent a response that cannot be the blob, the others' refusal becomes an `io_error`, as beside an outage. The refusal still ends the outage grace.

**Tried and dropped.** Counting every error of a mirror, such as 400, failed `test_registry_answer_outranks_permanent_mirror_error`: a mirror that rejects each request would delay every true denial by 120 s.

**Tests.** `RefetchOutlastsAnErrorPageOfTheMirrorOfARefusingRegistry` and `ErrorPageOfTheMirrorIsAnOutageForAPull` of `MirrorTest` fail without the fix.

**Cost.** Such a pull exits with 1 instead of 7. Beside a mirror that always sends a wrong size, a denied read fails only after `images.retry_timeout`.
