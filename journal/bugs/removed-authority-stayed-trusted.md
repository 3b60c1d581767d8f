# A removed system authority stayed trusted

**Found by** the test of the clients and connectors.

**How it showed.** A node pulled new images 25 s after the authority had left `/etc/ssl/certs`, also on new connections.

**Cause.** An idle libcurl handle keeps its connection and its TLS sessions, and its options name only the directory.

**Fix.** The key of an idle handle has the modification time of that directory. A maximum age for handles was rejected, because it would add a
handshake to most starts.

**Cost.** One `stat` for each request.

**Test.** `test_removed_system_authority_is_not_trusted_on_an_idle_connection`.
