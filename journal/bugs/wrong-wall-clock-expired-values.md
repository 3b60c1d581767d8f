# A wrong wall clock erased values after a restart of the pool process

**Found by** the model-run tests of the core library.

**Symptom.** One host's wall clock was 10 minutes ahead. After a restart of the TCP pool process, a value with 5 minutes left was absent. So was
one after a step of the wall clock between two containers of one machine.

**Cause.** The first node to rejoin had no bounds. Unless it had the timekeeper's boot id and host name, it added its own wall clock to the
timekeeper's wall offset.

**Fix.** [The executor keeps the time](../decisions/executor-clock.md), and uses a wall clock only after its own host has rebooted.

**Tests.** `ExpiryTest.RestartsOfTheExecutorIgnoreEveryWallClock`, `TimeFailoverTest`, and `test_expiry.py`:
`test_rack_whose_wall_clock_is_a_day_ahead_expires_nothing`, `test_standby_with_other_clocks_continues_the_time`.

**Cost.** One request for each `compute_expiry`.
