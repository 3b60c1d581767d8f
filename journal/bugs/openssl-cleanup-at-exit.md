# An application on a TCP pool crashed in exit

**Found by** the second history check, a model-run test.

**How it showed.** A rejoin or a thread's first session during the exit handlers aborted or crashed in every run, and plain reads in 1 of about 450.

**Cause.** OpenSSL frees its state in an exit handler, while the node's threads still run.

**Fix.** The library turns that handler off when it is loaded. Doing so at the first join would be too late for a program that uses OpenSSL itself. It is still
too late if a program initialises OpenSSL and loads the library afterwards; such a program must call `leave` before it exits.

**Test.** `test_a_tcp_node_works_during_exit`.

**Cost.** OpenSSL's state is not freed at exit, and a program cannot replace OpenSSL's allocator from `main`.
