# Behind a proxy, a registry on port 443 was unreachable if plain HTTP was allowed

**Found by** the test of registries and images, a model-run test. The registry's name had no port, and the proxy
answered 503 for its closed port 80. Every pull failed.

**Cause.** The other scheme's port was tried only after a failed connection, which a proxy hides.

**Fix.** A proxy's status 5xx or silence for plain HTTP, and its refusal of a tunnel, count as a failed connection.

**Test.** `ProxyTest.TlsIsTriedIfTheProxyCannotReachPort80`.

**Cost.** Behind a proxy, each attempt during an outage of such a plain HTTP registry also tries port 443.
