# A rolling upgrade took the pool's time from wall clocks

**Found by** the model-run review of the fixes to values.

**Symptoms.** Each erased a value with 1 h left.

1. A `file` pool of 0.3.0 had no expiring value yet. After the upgrade of all nodes, the wall clock stepped by 2 h.
2. The timekeeper of a TCP rack of 0.3.0 had a wall clock that was 2 h behind, and the pool process was upgraded.

**Causes.**

1. The executor of 0.3.0 outlasts the nodes, which computed the time from the line but stored nothing. An all-zero line gave the wall clock each time.
2. The line had the timekeeper's wall offset, to which the new executor added its own host's wall clock.

**Fixes.**

1. The first such call stores the line with a chain of compare-exchanges.
2. An executor continues from the stored time if a node of 0.3.0 wrote the line last, and a node of an earlier executor has not left.

**Tests.** `TimeUpgradeTest.AFilePoolWithoutATimeIgnoresStepsOfTheWallClock` and `TimeUpgradeTest.AnExecutorIgnoresTheWallOffsetOfARunningNode`.

**Cost.** In the second case, values are late by the pool process's restart, once, if the timekeeper was on another host.

**Leads, from the code only.** A rack that 0.3.0 has stopped with its timekeeper on another host looks like a reboot, so both wall clocks measure its downtime.
Behind a `file` executor of 0.3.0, a line that a container with another host name wrote still gives the wall clock; replacing it would depose a running timekeeper.
