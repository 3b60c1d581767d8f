# A registry on port 443 was unreachable if plain HTTP was allowed

**Found by** a model-run test of the earlier registry fixes. Its name had no port, and port 80 was closed.

**Cause.** The other scheme was tried only after a protocol error, as if both used one port.

**Fix.** Without a port in the name, it also follows a failed connection. Once a host has answered on one port, only
a success on the other counts, so another service's 404 cannot end a read during an outage.

**Test.** `test_pull_reaches_port_443_if_plain_http_is_allowed`.

**Cost.** An attempt at such a host may wait for two connection timeouts.
