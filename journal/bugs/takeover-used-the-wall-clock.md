# A native takeover used the new host's wall clock

**Found by** the model-run review of the fixes to values.

**Symptom.** The new host's wall clock was a day ahead. A value with 1 h left was erased if the standby was paused for 1 s while the server died, or if the
server stopped and a pool process then started on that host. The node ran throughout.

**Cause.** A standby's offset is only in its executor's memory, and an executor that pauses for 250 ms is killed. An executor that had seen no change of the
time line added its own wall clock to the server's wall offset. The regression came with [the executor's clock](../decisions/executor-clock.md).

**Fix.** While a port is attached, such an executor continues from the stored time. The wall clock still measures the downtime if all nodes had left, or if
an earlier boot of this machine has the claim or an attached port.

**Test.** `test_takeover_ignores_the_wall_clock`.

**Cost.** Every value was then late by the interval in which no executor served, until [the nodes measured it](outage-before-a-takeover-delayed-expiry.md).
