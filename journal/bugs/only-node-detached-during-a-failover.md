# The only node of a rack detached itself during a long failover

**Found by** the model-run tests of several devices. It was known issue S5.

**Symptom.** With one node, a failover of over 2 s ended that node's incarnation and its locks. With two nodes, neither was fenced.

**Cause.** A node without peers enforces its own lease, so that a paused one is fenced too. It measured the time between two renewals, which
includes the wait for a shard.

**Fix.** The link adds up the time for which its polls for the map are answered, and the node subtracts that. All threads share one interval, so
concurrent waits count once. An interval of 250 ms or more may include a pause, and does not count.

| Attempt | Result |
|---|---|
| Adding up the waits of the lease lane | The simulator has no lease lane, so it could not test that |
| Reading the total after the tick's round trips | It missed the wait in `wait_for_shards`. The system test passed, and 3 of 6 simulated cases failed |

**Cost.** While calls are slow enough to poll, a pause of the only node can need up to 250 ms more than `lease_duration` to detach it. No other node
exists that could take its locks.

**Tests.** `OnlyNodeTest`, and `test_only_node_outlasts_a_long_failover`.
