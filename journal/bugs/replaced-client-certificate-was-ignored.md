# A node kept presenting a replaced client certificate

**Found by** the second test of the connectors. Every pull got 403 after the files had been replaced, even on
new connections.

**Cause.** libcurl was given the paths, by which it matches idle connections and cached TLS sessions.

**Fix.** It is given the files' contents, which it compares in both cases.

**Test.** `test_replaced_client_certificate_is_presented`.

**Cost.** Two small files are read for each request to such a host.
