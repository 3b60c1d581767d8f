# A waiter's reservation of a lock

**Problem.** An application that held a lock for 300 ms and retook it at once overtook another node's waiter 11 to 65 times, in 8 of 9
waits. A waiter only polls, and the lock was free for microseconds.

**Options.**

| Option | Result |
|---|---|
| A queue in the pool | Rejected: a format change, and a paused waiter would block a free lock until its fence |
| The holder pauses after every long tenure | Rejected: it slows loops that have no waiter |
| A flag that each acquisition reads | Rejected: one more round trip for every lock |
| A marker that only a retaking node reads | Chosen |

After `renew_deadline / 16` of waiting, a waiter takes an entry in the table of load locks, which a fence frees. A node that has been
retaking the lock for that long looks for the entry, and waits up to three such periods for it to disappear. The marker is a hint, so
exclusion does not depend on it.

**Limits.** No order is promised. A caller with a timeout of 0, or in a read section, does not defer. A node that polls over 64 locks
reserves none.
