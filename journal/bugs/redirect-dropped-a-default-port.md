# A redirect to an explicit default port lost it in the Host header

**Found by** the second test of the connectors. Storage whose signature covers `Host` refused the request.

**Cause.** `Url` drops a default port so that origins compare equal, and libcurl omits one too.

**Fix.** `Url` also keeps the port as written, and the transport sends that in `Host`.

**Test.** `test_redirect_keeps_the_authority_as_written`.

**Cost.** None.
