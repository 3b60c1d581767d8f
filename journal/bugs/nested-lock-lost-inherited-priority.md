# An inherited priority did not reach the holder of a second lock

**Found by** the model-run reading of the locks in [torture-findings.md](torture-findings.md). No run is known to have shown it.

**Symptom.** A late read section waits for a mutex whose holder waits for another lock. If that lock's holder is starved, the node is fenced.

**Cause.** Only threads with a real-time priority of their own used the priority-inheriting futex, because normal threads form a convoy there.

**Fix.** A normal waiter uses it too once it has slept in vain while a real-time thread of its process is blocked on a mutex. Each link
of a chain adds up to 20 ms.

**Test.** `PriorityInversionTest.WaiterPassesItsInheritedPriorityToTheHolder`, for both kinds of lock.

**Cost.** Two atomic operations for each sleep of a real-time waiter.

A line in write-back and a TCP connection had no owner at all; see [that fix](starved-owner-of-a-line-or-connection.md).
