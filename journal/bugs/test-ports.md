# A test lost its registry's port

**Found by** CI, which failed in `test_new_mount_gets_no_outdated_table`.

**Symptom.** "address already in use" when a stopped registry was started again. A node had got that port for its metrics.

**Cause.** The registry let the kernel choose its port, and released it while it was stopped. Linux chooses among about 7,000
ports for a listener, and the system tests open several each second. Restarts of a TCP pool process had the same window.

**Fix.** A bound socket that does not listen keeps the port. With `SO_REUSEADDR` the server can still listen on it, and
connections are refused while it does not. 100,000 binds of port 0 never got a port that was reserved this way. The
driver reserves a pool process's port right after the command that stopped it, since a listener excludes the reservation.

**Cost.** One descriptor for each registry.
