# The outage before a native takeover delayed every expiry

**Found by** the model-run review of the fixes to values, as the cost of [ignoring the wall clock](takeover-used-the-wall-clock.md). No release has it.

**Symptom.** A native pool's server stopped, and 5 s later a pool process started on a host that had been no standby. Every value expired 5 s late. So it did after
a standby's executor had been killed for a pause.

**Cause.** Such a successor knows no offset from its own uptime, and continued from the stored time.

**Fix.** Each process that uses the pool watches the time line, and stores in its host's record for how long that has not changed (`OutageMeter`). Every result changes the line
first, so that duration is a lower bound of the real time since the latest result, whichever clock has stopped. The successor adds the longest report. The record also keeps
the start of the observation, because each attempt to rejoin opens the pool again. The three words were unused, so no format changes.

| Rejected option | Why |
|---|---|
| A standby's supervisor keeps the offset | It is too high if the server's uptime stopped during the standby's pause, and a host that was no standby has none |
| A node corrects the time after its rejoin | The successor may already have issued expiry times, which the step would make early |
| A new operation that carries the report | No executor answers during the outage, and the first request may come from a node without a report |

**Result.** One run each, as the delay of an expiry: 0.13 s after an outage of 0 s, 0.38 s after 5 s and 0.34 s after 20 s; with a paused standby, 0.32 s after 1 s and 0.31 s after 5 s.

**Where late is forced.** No process may be left to watch, as when every host loses power and another one then serves first. The successor sees attached ports, no heartbeat and
a wall clock that is a day past the stored one. Either the rack has been down for a day, or all its hosts have been paused for a second and this clock is wrong. It sees
the same bytes in both cases, and in the second the wall clock would erase values a day early. So that interval does not count.

**Cost.** Three more loads for each poll of the host table. A busy server now also refreshes the line, so that nodes store reports only during an outage.

**Still open, as V10.** The model-run review of this fix showed that the remaining delays add up. It killed the server, started a successor with another uptime 0.5 s later,
and repeated that during one value's lifetime. No value expired early.

| Takeovers | Last successful `get`, after the expiry, in two runs | With the same uptime |
|---|---|---|
| 8 | 1.99 s, 1.99 s | -0.01 s |
| 20 | 5.06 s, 5.21 s | -0.03 s |

That is 0.25 s each, so about five exceed the promised 1 s. With two nodes, an application and longer outages, it was 0.1 s each. A report omits the interval before a process
first sees the last line, and that after its last report: polls are up to 250 ms apart, and a report must rise by 150 ms. The successor continues from that lower bound, and
the pool's time never regains the difference. No fix was attempted. Faster polls would reduce each loss, but would not bound their sum.

**Tests.** `test_outage_before_a_takeover_counts`, and the expected failure `NativeHostsTest.RepeatedTakeoversDelayNoExpiryByOverOneSecond`, which drives the meter and
the clock in virtual time.
