# A silent node kept its id for two leases

J28. **Found by** the model-run simulator seeds in [seeds-of-several-devices.md](seeds-of-several-devices.md).

**Symptom.** A host lost power while no other node ran, or every node died during a failover. On several devices, its id stayed attached for 4 s. The pool process of
one device relied on TCP keepalives, which take 10 s.

**Cause.** An attach revoked a holder only after two leases of silence. A healthy node could be silent at the root's head for as long as the failover of another shard took.

**Fix.** An attach revokes a holder that has been silent for three quarters of `lease_duration`, also in the pool process of one device. A poll for the map now ends a silence,
so a node that waits for a failover keeps its id. Both kinds of process count only the time in which they run.

**Tests.** `RejoinTest.OnlyNodeRejoinsWithinALeaseAfterASilentCrash`, `SlowFailoverTest.AttachWithTheSameIdDoesNotRevokeAWaitingNode` and `TcpSilentNodeTest`. Random
seeds now allow a lone node's join to conflict for one lease instead of two.

**Cost.** Over TCP, a second process with the same id replaces a rack's only node once that has been paused for 1.5 s. Devices of 0.3.0 do not count polls, so during a rolling
upgrade it can also replace a node that has waited 1.5 s for a failover.
