# A paused tail that takes over delays every expiry by its pause

**Found by** the model-run test of the fixes for expiry. **The fix is open** (V9). It is a regression of [the executor's clock](../decisions/executor-clock.md)
(b97e8e55): release 0.3.0 showed it in 0 of 6 attempts.

**Promise.** A value expires at most 1 s late unless the executor's uptime stops. Here no uptime stops, and no virtual machine is paused.

**How it showed.** Three devices had their own host names. The root shard's tail got `SIGSTOP`, the head died 0.1 s later, and the tail resumed after 4 s.
A value was then readable 3.5 to 4.1 s late, and 6.1 s late after a pause of 6 s. It needs a record in flight, so each run made up to four attempts, and 4 of 5
completed runs showed it. On a loaded machine, the pause can exclude the tail first.

**Cause.** `ExecutorClock::adopt_line` subtracts the uptime at which the tail processes the record, which has waited in its socket.

**Fix idea, not tried.** Use the kernel's receive timestamp. The argument "Late is forced" of the decision record holds only for the delay until the record's
arrival. Without a fix, the promise's exception must name this case.

**Test:** `KnownExpiryIssueTest.PauseOfATailThatTakesOverDelaysNoExpiry`, an expected failure in the simulator.
