# Fenced TCP sessions kept their sockets

**Found by** the test of the core and the library.

**How it showed.** An application with 128 threads and 1,024 descriptors could not rejoin after one fence if it had 930 descriptors of its own, or after eight if it kept one session of each incarnation.

**Cause.** A detached link only shut its sockets down. Its destructor closed them, and that waits for the last session. The release of mappings covered only the mapped back ends.

**Fix.** The supervisor now releases a TCP link too: it destroys each connection that no round trip holds, and closes the socket of the lease connection. A failed round trip returns its connection for that.

**Test.** `test_fenced_tcp_sessions_keep_no_descriptor` (11 descriptors without the fix).

**Cost.** None measured.
