# A refused client certificate counted as an outage

**Found by** the test of the clients and connectors.

**How it showed.** A running registry refused the certificate of the node, which then ran the private image by its last authorisation.

**Cause.** libcurl reports a received TLS alert as a failed read or handshake, which counted as an interrupted connection.

**Fix.** The alerts about certificates and access count as certificate errors. libcurl has no code for them, so their descriptions are compared.

**Cost.** None.

**Test.** `test_refused_client_certificate_is_no_outage`.

**TLS 1.3.** The test of this fix still got 196 of 300 pulls through: the server's reset overtakes its alert. So with a client certificate,
a new connection that is reset before its first response is retried, but is no outage. A balancer that resets such connections during a real
outage thus gives no grace.
