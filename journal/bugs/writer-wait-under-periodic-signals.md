# Periodic signals kept a put waiting for a dead writer process

**Found by** the test of the writer process.

**How it showed.** An application with a 5 ms interval timer called `put` in a loop. After about one in four kills of its writer process, `put` never returned.

**Cause.** `wait_for_response` checked the process and the port only when a futex wait of 10 ms timed out. Each signal handler ended that wait early, and the next one began a new interval.

**Fix.** An early wake-up skips the checks only while less than a poll interval has passed since the last ones. An absolute futex deadline would have changed
`wait_on_word`, which the size-limited writer program shares. Checking after every wake-up would have counted each signal as 10 ms of the timeouts.

**Test.** `WriterProcessTest.ItsStallEndsAlthoughPeriodicSignalsInterruptTheWait`.

**Cost.** One clock read for each request that sleeps. Under periodic signals, the timeouts of that wait can take up to twice as long.
