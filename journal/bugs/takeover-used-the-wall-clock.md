# A native takeover used the new host's wall clock

**Found by** the model-run review of the fixes to values.

**Symptom.** The new host's wall clock was a day ahead. A value with 1 h left was erased if the standby was paused for 1 s while the server died, or if the
server stopped and a pool process then started on that host. The node ran throughout.

**Cause.** A standby's offset is only in its executor's memory, and an executor that pauses for 250 ms is killed. An executor that had seen no change of the
time line added its own wall clock to the server's wall offset. The regression came with [the executor's clock](../decisions/executor-clock.md).

**Fix.** While a port is attached, such an executor continues from the stored time. The wall clock still measures the downtime if all nodes had left, or if
an earlier boot of this machine has the claim or an attached port.

**Test.** `test_takeover_ignores_the_wall_clock`.

**Cost, still open.** Every value is late by the interval in which no executor served, even if the wall clocks agree. That includes a power loss after which
a host that was neither the server nor a node serves first, since a silent host may only be paused. `test_outage_before_a_takeover_counts` is the expected failure. Two repairs were
considered and not built. A standby's supervisor could keep the offset, but that is too high if the server's uptime stopped during the standby's pause. A
surviving node could report for how long it has seen the latest line, which is a safe lower bound, but needs a new operation.
