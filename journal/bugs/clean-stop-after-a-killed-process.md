# The fence agent powered off a host that had stopped cleanly

**Found by** the test of the native back end, on two QEMU guests.

**Symptom.** An application was killed, and the host's node and pool process then stopped, as in a reboot. Two leases
later another host ran the fence agent. On a host with only a standby, a killed process's id also stayed quarantined.

**Cause.** A silent host is fenced if it holds a port, pins, a claim or a fence target. Its processes confirmed a death
only after the victim's lease had expired, a stopping node recorded only its own departure, and a standby confirmed
nothing but claims.

**Fix.** The last step of a node or a pool process is `NativeFabric::record_departure`. It flushes every incarnation of
the host that has no mapping, whatever its port's state, and records that it has left. That also covers the pins of a
killed node. It ends dead claims and targets too, and needs no pool process. A standby runs `maintain_host`, on a thread
of its own, because a request to a dead pool process blocks for 2 s and would delay the takeover. `maintain_host` also
clears a fence target that a reboot left in the host's record.

Rejected: testing every attached port's file lock in each poll. That is quadratic in the nodes of a machine, and still
leaves one poll interval. For the same reason a node leaves the other ports to a pool process that serves on its host.

An application that outlives both units and is then killed is the host's only process, and the host counts as dead.
Nothing on that host can flush its lines.

**Tests.** `test_clean_stop_records_the_departure_of_a_killed_process`,
`test_standby_asks_the_serving_host_to_end_a_quarantine`, `NativeHostsTest.CleanStopEndsTheClaimAndTheTargetOfAKilledPoolProcess`
and `ApplicationClearsTheTargetOfItsHostsEarlierBoot`.

**Cost.** One thread in a standby. A stop flushes the open segments of the host's killed processes.
