# Atomic publishes of several nodes each used the whole quota

**Found by** the test of the quota's fixes, a model-run test.

**How it showed.** Six applications each published 32 MiB at once for a tenant with a quota of 64 MiB. All six succeeded.

**Cause.** The quota samples the index, and a block is in the index only after its commit. A node added its own pending writes to each sample, but knew nothing of other nodes'.

**Options.**

| Option | Verdict |
|---|---|
| Count other nodes' open segments | They have no tenant, and simultaneous publishes would all refuse each other, as in 0.2.0 |
| A lock for each tenant | A stalled holder would block publishes that fit |
| **Each node declares its pending bytes in its record** | Chosen. The word ends with its incarnation, so nothing drifts after a crash |

**Fix.** A node with over a segment of pending writes stores their sum and tenant in one checked word. Each sample first loads the words of all nodes. A charge of over
a segment is declared and then confirmed by another sample, so of two nodes at least one sees the other. A write that fits only without pending writes
backs off and tries again for up to a lease, because those may be withdrawn. Inside a read section it is refused at once.

**Tests.** `test_byte_quota.py` and `AtomicQuotaTest.ConcurrentPublishesOfSeveralNodesShareTheQuota`.

**Cost.** Each sample takes one more round trip, for a shared count of declarations, and loads a word per node id only after that has changed. A first version always
loaded them, and failed `Contention.EveryAttemptEndsQuickly` with 500 nodes. An atomic publish of over a segment takes a second sample and two stores. The word was unused, so the
format's version stays. Nodes of 0.2.0 neither write nor read it.
