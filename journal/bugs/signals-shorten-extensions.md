# An application's signals shortened every lock extension

**Found by** the history check, a model-run test. It was a regression; 0.2.0 did not have it.

**Symptom.** While an application with a 500 Hz timer advanced the epoch, an extension of 1.5 s ended after 757 ms on `file` and 207 ms on `tcp`.
Two commands then ran under one `rackpool lock`.

**Cause.** Nodes count an extension in epochs, which must be `tick_interval` apart. A handled signal ended the agent's futex wait, so each one began an epoch.

**Fix.** `SystemRuntime::wait` continues after `EINTR` for the rest of its timeout. The second command now starts after 1.5 s on both back ends.

**Still open.** An application that links 0.2.0 can still advance the epoch too fast.

**Test.** `InterruptedWaitTest.HandledSignalsDoNotShortenAWait`.

**Cost.** One read of the clock before each sleep.
