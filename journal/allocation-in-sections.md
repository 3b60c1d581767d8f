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

## Left

Over TCP, OpenSSL allocates and frees a block of at most 64 bytes for each record, which malloc's thread cache serves
after the first time. Its allocator can be replaced only for the whole process. A node's ninth and further connections
are opened on demand, possibly inside a section. A page fault can also wait for the mmap lock, on kernels without
per-area locks.
