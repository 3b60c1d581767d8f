# Failures of new seeds in the check of 0.3.0

Six of 200,000 new seeds on one device failed at c6995973. They fail identically at 419514fb, and have one cause.

| Seeds | Report |
|---|---|
| 20015387, 20063654, 20158859 | A healthy node failed to open a session: its rejoin did not return |
| 20070444, 20122096, 20192375 | The grace period does not advance: the first join of a restarted node did not return |

The second report suggested a stalled epoch, which was a wrong guess. `wait_for_renewals` also waits until every node has
joined, and reports both conditions with that message.

## Cause

If the pool has a time, a join waits in `PoolClock::synchronize` for an upper bound of the node's offset to that time.
`narrow_bounds` rejected a measured upper bound below the lower bound, and the lower bound falls by only 200 ppm within a term.

In each seed, a node joined while a clock was stopped or skewed. The timekeeper's uptime lagged behind the joiner's, so the
joiner's first lower bound exceeded every later measurement. The join would wait for 5,000 times the lag: 25 minutes for 300 ms.
`compute_expiry` waits for the same bound. A virtual machine whose uptime stops during a pause can cause such a lag.

The seeds' workloads write no expiring value. All six inject plausible damage, and a timekeeper publishes in each trace.

## Fix

| Option | Result |
|---|---|
| Discard the lower bound | The node has already confirmed a later time, so its own writes could expire early |
| **Raise the measured upper bound to the lower bound** | Chosen. The node has the bounds of one that joined before the lag. Without a clock fault, nothing changes |

`ExpiryTest.ANodeJoinsWhileTheTimekeepersUptimeIsStopped` and the six seeds fail without the fix.

## Open: F22

A node keeps the lower bound that it measured before the lag. A value that the timekeeper writes afterwards therefore expires
early on that node, by up to the lag. After a lag of 300 ms, a value with a time to live of 500 ms was absent after 400 ms.
The fix above neither causes nor removes that. A takeover starts a new term, which resets the lower bounds.

## Seeds on several devices

Three of 80,000 failed. At 419514fb they pass, with other schedules; the code that causes each is older.

### S13 (2020001940, 2020009783)

A healthy node was fenced on its first access to a shard, 3.6 s and 4.8 s after that shard's restore.

A restored replica detaches every port. So that an idle node notices, `ShardServer::adopt_map` also detaches the root's ports when
`restore_count` changes. `Replica::detach_all_ports` does nothing unless the replica is the head. In both seeds, the root's head
had restarted and its tail was cut off. The tail became the head later, when the count no longer changed.

The restored shard refuses the node, so no answer is wrong. The fence of S4 only comes late. Detaching the ports whenever such a tail
becomes the head would fence nodes that have already rejoined. It was [fixed later](late-fence-after-a-restore.md), in the nodes.

### A false report of the simulator (1520004133)

A node's wild stores hit the header of its own uncommitted value. The node was detached, the put returned `outcome_unknown`, and
its commit took effect 1.4 ms later, before the revocation. Reads then returned `corrupt`, which is correct.

`BlockChecker::change_slot` took the linked value from the task's pending writes, which the return had cleared. So it marked no
value as damaged. It now uses the value that `object_added` recorded for that block. As before, only the wild stores of a
value's own writer excuse `corrupt`.
