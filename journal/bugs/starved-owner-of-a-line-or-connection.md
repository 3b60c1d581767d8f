# A starved thread that wrote a line back or used a connection got its node fenced

F4. **Found by** the model-run reading of the locks; see [the earlier fix](nested-lock-lost-inherited-priority.md).

**Symptom.** A late read section has real-time priority, but waited for a normal thread that got no processor.

**Cause.** Neither a line in write-back nor a connection of `TcpLink` had an owner that the kernel knew. The connections to several devices are not affected, because any
waiter can deliver their responses.

**Fix.** Each such owner locks one priority-inheriting mutex of an `OwnerTable`, and the cache group or the connection records its index. A real-time waiter whose first wait
of 20 ms has not sufficed blocks on that mutex. It also precedes the normal waiters for a connection, which may be starved too, but only after 20 ms without a handover.

**Rejected.** `FUTEX_LOCK_PI` on a private word that names the owner would need no table. But the owner never unlocks that word, and the kernel spins without a
timeout while an owner runs. This was reasoned, not run.

**Tests.** `WriteBackPriorityTest.WriterOfALineHasTheWaitersPriority` and `ConnectionPriorityTest`.

**Cost.** Two atomic operations for each write-back and each round trip over TCP. A waiter wakes every 20 ms. Beyond 128 concurrent write-backs, or 1,024 threads in round
trips, a node's further threads inherit nothing.
