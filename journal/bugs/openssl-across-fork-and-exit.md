# OpenSSL's global state broke TCP nodes after `fork` and during `exit`

**Found by** the tests of the library's fixes.

**How it showed.** A child that was forked during a handshake hung in `Node::join`. A program that had initialised OpenSSL before it loaded the library crashed during `exit`.

**Cause.** The child inherited a held lock of OpenSSL. In the second case OpenSSL had already registered its cleanup, which cannot be undone.

**Fix.** Each use of the global state runs in an `OpenSslScope`: contexts, steps of a handshake, errors and a thread's state. `fork` and the cleanup wait for open scopes, none of which waits for the network. After the cleanup a node keeps its connections, whose ciphers are reference-counted, but opens and frees none, so it cannot rejoin.

**Tests.** `tests/system/test_tcp_fork_and_exit.py`.

**Cost.** `fork` can wait for one step of a handshake.
