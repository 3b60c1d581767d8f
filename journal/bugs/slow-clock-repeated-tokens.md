# A clock that was behind repeated fencing tokens

**Found by** reading the code, and reproduced by the second test of the operator's tools.

**Symptom.** A second `restore` of one copy, with the clock an hour behind, gave lower tokens than the first.

**Cause.** The new tokens depended only on the clock and on the copy's own counters.

**Fix.** They also exceed the modification time of `FILE.progress`, which every stop writes. A stored token base was rejected: it needs a
margin for the tokens issued since, and repeated margins run ahead of the clock, so that the next new pool would start below them.

**Remains.** A new pool, a copy on another machine, and a second copy while the clock is still behind know only the clock.

**Tests.** `test_stop_before_reboot.py`: `test_tokens_exceed_the_time_of_the_last_stop_if_the_clock_is_behind`.
`test_new_pool_exceeds_tokens_that_are_ahead_of_the_clock` is expected to fail.

**Cost.** None.
