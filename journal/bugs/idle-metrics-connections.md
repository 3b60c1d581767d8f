# Idle connections failed the health checks

**Found by** the test of the connectors.

**Symptom.** Six connections to the metrics port that sent nothing made three checks in a row time out.

**Cause.** CivetWeb gives each connection to a worker before its request has arrived, and the server had one worker.

**Fix.** The server uses Boost.Beast, and reads and writes asynchronously on its one thread. It keeps 64 connections and closes the oldest for a
new one. More workers or a shorter timeout only raise the number of connections, and `TCP_DEFER_ACCEPT` does not cover half a request.

**Test.** `test_idle_connections_delay_no_health_check` in `test_health_faults.py`.

**Cost.** Three more descriptors for each node, and one library less.
