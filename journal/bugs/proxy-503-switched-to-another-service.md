# Behind a proxy, one 503 of a plain registry failed the pull without a retry

**Found by** the test of the operator's tools, a model-run test. Port 443 of the registry's host was another web
server. The pull exited with 1 for its certificate, or with 3 for its 404.

**Cause.** The registry's own 5xx counted as the proxy's report of a closed port, so port 443's permanent error replaced it.

**Fix.** Both ports get all attempts, and the error names both. Its code is that of port 443 only for a denial or an
error in the distribution protocol's format. Credentials that port 443 rejects are not repeated.

**Test.** `test_error_at_port_443_does_not_end_retries`.

**Cost.** Until a node's first success at such a host, an error of a registry at port 443 appears only after the retries,
and a 404 without an error code gives exit code 1.
