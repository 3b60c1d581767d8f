# Leases on overloaded devices

## Problem

`torture --nodes 1000 --devices 4` fenced healthy nodes on `file` and over TCP (S9), and so did devices of one core (J23). Nothing said why a node had been fenced.

## Method

Only five cores were available, on a machine that eight other workers shared. On them, 200 nodes with 4,000 calls/s passed on `file`, and 300 with 20,000 calls/s had no false fence.
The overload of the root's head appeared when all four devices shared one core, beside 400 nodes on four. Those runs had the eight faults of single nodes for 25 s, and the seed 3275583245.
**Each row below is one run**, with a load average of 60 to 660, most of it the run's own. They show a direction, not a rate, and the changes were not measured apart.

A fenced node now logs the call site and the age of its oldest section. That showed both kinds of false fence: commits that were open for 1.3 s, and missed renewals of nodes that had no old section.

## On `file`

| Cause | Change |
|---|---|
| A renewal needs three turns of device threads, and each waited for one request of every node, behind 64 events at a time | Each round serves all lease and peer pipes, and then at most 16 small requests or 64 KiB of the others. With 200 queued requests, a lease had 200 before it, and now has at most 32 |
| The root's records shared a pipe with up to 64 MiB of the other shards' | They have their own, as over TCP |
| A lease thread that polled for the map opened a pipe. That takes the locks of `malloc`, of the address space and of the descriptor registry, which a starved thread can hold. This is from reading; no stack showed it | The join opens a lease pipe to each device, and a poll shares the pipe of the pending renewal |
| Each wait spun for 300 us, also at real-time priority | No thread spins after four consecutive waits of over 1 ms. Devices that have under two cores each never had the spin, so these runs did not exercise it |
| Each late response began polls for the map | From 256 nodes, the first poll waits 50 to 150 ms unless a request was refused. This also applies over TCP |
| 400 agents renewed every 80 ms, and took 24% of the cores | The renewal interval grows with the lease lane's delay, to at most 250 ms, as over TCP |

| Code | False fences | Blocked calls or audits | Updates/s | Result |
|---|---|---|---|---|
| `c5dace37` | 2 | 1 | 1,129 | Failed |
| With [ordered allocations](order-of-allocations.md) | 3; 5 | 24; 0 | 555; 753 | Failed twice |
| And a first version of these changes, which could leave a received request unserved | 1 | 1 | 799 | Failed |
| These changes, and the TCP pacer's pauses before calls | 0 | 1 | 528 | Failed: puts took 14 s |
| **These changes** | 0 | 0 | 973 | Passed |

Not built:

- **A real-time thread for leases,** as over TCP. Locks and other words of the root would then cross threads, with several wake-ups in place of a spin.
- **Real-time priority for the one thread.** A repair's copy would starve the heartbeats on a machine with few cores.

My first guess was that the device's thread lacked priority. It already had a nice value of -15.

## Over TCP

| Cause | Change |
|---|---|
| A joining node woke every 10 ms while its handshakes waited, and attached after 5 s without them | The waits grow with the elapsed time, and the 5 s count from the latest completed handshake |
| The pacer took a join's handshake for queueing delay, so a new node paused each call for up to 4 s | Requests for the map are no samples |

| Nodes on five cores, calls/s | Code | Result |
|---|---|---|
| 400, 20,000, on four cores | Before | 8 incarnations joined in 60 s |
| 400, 3,000 | The first change | 323 joined in 48 s; one false fence, and a call blocked for 21 s |
| 200, 4,000 | `c5dace37` | 56 false fences; the three that I read followed a rejoin within 5 s |
| 200, 4,000 | The first change | A call blocked for 20 s during the joins, and a lookup took 14 s |
| 200, 4,000 | **Both** | Passed, with every kind of fault. The slowest fence took 1,557 ms |

A join still computes [three handshakes for each device](../bugs/handshakes-fenced-nodes-of-devices.md), so the restart of 200 nodes saturated five cores for about a minute.

## Costs and tests

A node holds one more descriptor for each device on `file`. From 256 nodes, a node whose map names a silent device learns the new one up to 150 ms later.
`PipeServerTest.LeaseRequestPrecedesTheQueuedRequestsOfOtherNodes` fails with the previous server. The other changes have no test of their own.
J23's 256 first calls and its slow link, and F5, were not run.
