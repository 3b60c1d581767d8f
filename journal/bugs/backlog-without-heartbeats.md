# A busy node was reported as unresponsive

**Found by** `test_1100_lock_waiters_block_no_other_request`, at 21% steal time.

**Symptom.** At least 20 of 1,100 `rackpool lock` commands exited with "it has not responded for 5 s", although the node served the others.

**Cause.** A connection in the listener's backlog gets no heartbeat. The accepting thread took one connection in each iteration, and started its thread. Once
a round of heartbeats took longer than their interval, every iteration had a round, so it accepted about four connections a second. This follows from the
code and from delayed system calls; the failed run left no trace of its own.

**Fix.** Each iteration accepts the whole backlog and starts one thread. The interval counts from the end of a round.

**Test.** `test_slow_accepting_thread_fails_no_request` delays either the heartbeats or the thread starts. Both cases fail without the fix.
