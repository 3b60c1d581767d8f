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

## Left

OpenSSL and the TCP connections' buffers allocate, as does a cleaner that requests an audit of a damaged segment.
