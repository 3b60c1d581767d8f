# An optional TCP connection blocked calls for 12 s

**Found by** the test of registries and images.

**How it showed.** While the pool process accepted no new connection, a `get` took 12 s in 8 of 8 runs, and a rollback in 3 of 8.

**Cause.** A thread opens an additional connection itself, and that had the deadline of a required one, which a working lease extends by 10 s.

**Fix.** The TLS handshake of an optional connection gets 250 ms plus eight round trips of the lease. The first version applied that to the `open` request too. The pool process detaches an incarnation when one of its connections closes, so a test of the fixes saw 7 of 10 applications with 128 threads fenced on a busy machine, and `TcpConnectionLimitTest` failed in 7 of 8 runs. A background thread was the alternative, but on a slow link the first threads would then share one connection inside their read sections.

**Test.** `test_call_does_not_wait_for_an_optional_connection`.

**Cost.** During that fault, one call in each second still waits 250 ms. A slower handshake is repeated after 1 s, and threads share connections until then.
