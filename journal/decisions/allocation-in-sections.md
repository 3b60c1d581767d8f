# Allocation inside read sections

## Problem

While one thread runs `mmap(MAP_POPULATE)` on 6 GiB, any `malloc` that grows the heap waits for the mmap lock.
`get_string` allocated inside its read section, so a healthy node was fenced. A test that replaces `malloc` found the
same in all of its 14 cases: scratch vectors, error messages, damage reports, the link cache's temporaries, and the
seeding of a thread's generator.

## Options

| Option | Verdict |
|---|---|
| Leave the section, allocate and retry | Impossible inside the application's own section |
| Reserve the worst case when a session opens | 19 MiB of address space for each request of the daemon |
| **Reserve for the call's size before the section, and describe failures after it** | One comparison for each call |
| **An arena for each thread** | For the fabric and the transaction table, which have no session |

`get_string` looks a value above 4 KiB up twice. Beside populates of 3.2 and 8.6 s, no call failed.

## Waiting for the lock through a mutex

A cleaner retires its segment inside a section. Every change of a permission word took one mutex, which sealing holds
across `mprotect`. The cleaner could thus wait for the mmap lock without allocating anything. Three populates beside
writers did not hit that window; a test that blocks in `mprotect` does. Only a change from or to a writable permission
takes the mutex now.

## TCP

A node's ninth and further connections were opened by the round trip that lacked one, handshake included. That round trip
now waits for a connection, and the next admission, which precedes a section, opens one.

OpenSSL holds three blocks of 40 bytes while it encrypts a record. Its allocator can be replaced only for the whole process,
and encrypting records without it would mean a record layer of our own. Each admission instead allocates and frees such
blocks, which leaves them in malloc's thread cache. The test models that cache as empty before each call. Comparing addresses
instead gave false failures, because malloc also refills the cache from its bins. Two blocks were not enough.

An admission can now throw `bad_alloc`, so a section counts as open only after it. In a burst of 250 threads with round
trips of 50 ms, three lookups each took 8.2 to 8.8 s against 7.3 to 8.8 s before, with no fence (three runs each).

An exception during a handshake or a round trip leaked its connection. That was harmless while the next round trip opened
another, but now made it wait forever. Such an exception detaches the link, like any other failure of a connection.

## Left

A page fault can wait for the mmap lock, on kernels without per-area locks.
