# `fence --node` accepted a running host

**Found by** the test of the native back end, on two QEMU guests.

**Symptom.** A node had left host1, whose standby still stored heartbeats and whose zero-copy mount was in use.
`fence --host host1` was refused, but `fence --node 1` on host0 released the pins, and the mount then returned another
tenant's values. `fence --pool-process` accepted a stopped pool process on a running host, so two processes served.

**Cause.** Both commands looked at the node's lease or the pool process's log, and at the file locks and the device
mapper of the calling host. Neither looked at the host that owned the port, the pins or the claim.

**Fix.** `HostTable::check_hosts_are_silent` waits for a heartbeat of that host, before each of the three is released.
The port's host and the pins' host are checked separately, because a node id can move. Only the caller's own records
are exempt, since its file locks and its device mapper are better evidence. The command used to skip a device mapper
that it could not open; for the caller's own pins that is now an error.

A host that runs no RackPool process stores no heartbeat, and still cannot be told from a dead one.

**Tests.** `NativeHostsTest.OperatorCannotEndTheClaimOfARunningHost`, `OperatorCannotEndTheQuarantineOfARunningHost` and
`OperatorCannotReleaseThePinsOfARunningHost`. `NativeTest.OtherHostIsQuarantinedUntilAnOperatorConfirms` had fenced a host
that was storing heartbeats, and now freezes it first.

**Cost.** Each command waits 0.5 s for each record of another host that it checks.
