# The pool process aborted at its descriptor limit

**Found by** the new test for optional connections.

**How it showed.** `terminate called ... eventfd_select_interrupter: Too many open files`, which fenced every node.

**Cause.** Asio opens the descriptors of an event loop when it gets its first socket, and throws in the thread that accepts.

**Fix.** Each loop opens them before the process listens.

**Test.** `test_call_does_not_wait_for_an_optional_connection`.

**Cost.** Three descriptors for each loop from the start.
