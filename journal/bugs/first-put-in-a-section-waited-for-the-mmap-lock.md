# A thread's first put in a read section waited for the mmap lock

**Found by** `test_puts_in_many_sections_at_the_byte_quota_do_not_fence_the_node`, which failed in about one run of eight.

**Measurement.** Each of the 256 threads published the start of its section in shared memory. A real-time process read the state,
the kernel stack and the system call of the oldest one from `/proc`. Of 28 runs on 12 cores, 2 were fenced and 3 more had a section of 420 to 540 ms.
The others stayed below 250 ms, since a late reader gets real-time priority after 200 ms.

**Causes.**

1. In four of those five, it was a thread's first section. Where sampled, the thread was in a page fault, in `mmap_read_lock_killable`.
   Dozens of other threads were queued for that lock in `mmap`, to reserve their scratch, and each then had to wait for a processor.
   Priority does not help in that queue. `perf record -e page-faults` showed five faults on the thread's arena, for the
   sample of the segments, and one where `malloc` grew its heap. [The earlier fix](quota-refusal-waited-for-malloc.md) had moved
   the samples to the arena, whose pages nothing had touched.
2. In the fifth, a boosted thread waited for the lock of a `malloc` arena. A debugger showed that lock's holder in `mprotect`, in the same queue.
   The waiter was appending its account to the node's vector of changed accounts, which each flush takes away. It held the accounts' mutex,
   so every thread's first put waited too.

**Fix.** `begin_read` makes 128 KiB of the thread's arena resident once. The list of changed accounts is intrusive, and the quota writer keeps its
first accounts inline. In a section, a refusal at the byte quota has a message that fits in the string itself,
and takes no second sample to explain itself.

| Version | Runs | Fenced | Longest section |
|---|---|---|---|
| Before | 28 | 2 | 1,049 ms |
| All but the intrusive list | 20 | 1 | 1,120 ms |
| All | 20 | 0 | 210 ms |

| Other option | Verdict |
|---|---|
| Make the arena resident for every thread | Costs 128 KiB in each thread of each node, although only an application's section samples the segments |
| Publish a section's epoch only after `find` | Helps no put that follows `find` |

**Tests.** `PutAtTheByteQuotaInTheApplicationsSection` counted 7 allocations, and `QuotaSampleInTheApplicationsSectionUsesResidentMemory` 22 faults.

**Wrong guesses.** Unfair waits for ring space, and the doorbells: a refused put sends no request. I then attributed the wait for `malloc` to
the four allocations of each message, and it remained without them.

**Left.** In an application's section, a write that the quota admits still allocates: to grow its session's buffers, to open a segment, and to describe a failure.
So does a node's first write for a tenant.
