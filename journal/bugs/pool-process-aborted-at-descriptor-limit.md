# The pool process aborted at its descriptor limit

**Found by** the new test for optional connections.

**How it showed.** `terminate called ... eventfd_select_interrupter: Too many open files`, which fenced every node.

**Cause.** Asio opens the descriptors of an event loop when it gets its first socket, and throws in the thread that accepts.

**Fix.** Each loop opens them before the process listens.

**Test.** `test_call_does_not_wait_for_an_optional_connection`.

**Cost.** Three descriptors for each loop from the start.

## At its start

That fix moved the exception to the start. With 9 to 26 descriptors on four cores, the process aborted after it had marked the pool file as in use.
The process now creates its loops before it marks the file, reports the exception, and exits with 1. `test_pool_process_start.py` shows it.
