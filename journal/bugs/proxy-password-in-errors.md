# The proxy's password reached tenants and the log

**Found by** the test of registries and images, a model-run test. With an unescaped `#` in the password of
`https_proxy`, every pull printed the whole variable, and the node logged it.

**Cause.** The transport passed on libcurl's detailed message. That quotes a proxy URL with wrong syntax or an unknown
scheme, and names as the host any part of a password that looks like one.

**Fix.** A failure to connect reports the request's origin and libcurl's fixed text for the error code.

**Test.** `ProxyTest.ErrorOmitsThePasswordOfAMalformedProxyUrl`.

**Cost.** Such an error no longer names the proxy's address or the elapsed time.
