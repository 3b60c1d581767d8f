# A stall of the whole rack ends no lease

**Problem.** After all 32 nodes had been stopped for 22 s, 30 of them detached themselves. No node had revoked another, because the epoch history omits
such a stall. But each agent compared its own clock with its last renewal.

| Option | Verdict |
|---|---|
| Delete the comparison. Safety never depended on it | A sole node would outlive any pause, against the promise that a node which misses its lease is fenced |
| Detach only if the epoch advanced meanwhile | The same, since the epoch of a sole node stands still |
| Detach only if no other port is attached | Chosen. A peer that ran has already revoked the port, and one that did not run was stalled too |

The port words are loaded only after such a pause, 64 in a round trip, until one is attached. A node whose link is silent still detaches through the
link's timeout, which counts only time in which the waiting thread ran.

**Tests.** `FencingTest.StallOfWholeMachineLongerThanLeaseFencesNoNode` fails without the change. The simulator's check of self-detachment now applies to a
node without attached peers; `check_fenced` covers the others. Torture no longer requires a fence after a pause of all nodes, and still does after any other.
