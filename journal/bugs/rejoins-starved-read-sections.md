# A rack of 1,000 nodes collapsed, and its writers retired most of the pool

**Found by** a comparison with 0.3.0 on a quiet machine of 32 cores, with `rackpool torture --nodes 1000 --devices 4 --transport file --seed 3275583245` (S9).
In three runs of ba32c033, hundreds of nodes were fenced at once, again and again, for about 25 s until the run ended. Nothing was recovered, and puts blocked for over 20 s. Only 16 cores were busy.

## Causes

Counters in the device's thread, and samples of the segment table in the allocator, showed five. The first is the regression.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| Since [leases have precedence](../decisions/leases-on-overloaded-devices.md), a round served all leases and accepted all connections, and then only 16 other requests. Rejoins lengthened the rounds, so sections expired, and their nodes rejoined | The root's head made 20 rounds a second, with 13,000 pipes in its queue and 1,700 new connections a second | The other pipes' limit rises by twice the round's urgent requests and connections | `PipeServerTest.UrgentRequestsDoNotStarveBulkRequests` |
| An old section or a rollback had real-time priority on its node, but each of its round trips queued behind all other threads | Queues of up to 3,000 pipes, and commits that were open for 1.2 s | A thread with real-time priority marks its pipe, which then precedes the others. Those keep a quarter of each round | `PipeServerTest.QueuedRequestAdvancesWhenItsThreadIsBoosted`, for the device's side only |
| A fenced node tried to rejoin every 50 to 100 ms, whatever the rack's size | A rack that was cut off made 3,000 attempts a second, and its cut took 20 s to inject | The longest delay is at least 1 ms for each node | `RejoinRateTest.NodeOfALargeRackRetriesLessOften` |
| A value segment was retired as soon as it was empty, even if nearly all of it was unwritten. Writers of hot keys empty each other's segments, and each failure stalls the grace period (J17) | Up to 371 of 512 sampled segments were retired, while 1,300 puts waited | A segment that is at most half written can be reopened although it is empty. While values wait, only an allocation's demand retires it | `SegmentWaitTest.WritersOfOneKeyReuseEmptySegmentsDuringAStalledGracePeriod`: the longest put fell from 1,157 to 182 ms |
| After a refusal, each further run of a batch made an attempt of its own | A batch of six puts took 20.5 s | Those attempts count towards the batch's timeout, and none follows it | `SegmentWaitTest.RefusedBatchOnASlowLinkEndsWithinFiveLeases`: 12.8 s before |

A first guess was that the failure detector missed the nodes' delayed polls. It played no part.

## Measurements

On the quiet machine, three runs each. No answer was wrong, and **all runs still failed.**

| Code | False fences | Late fences | Late rollbacks | Refused puts | Updates/s |
|---|---|---|---|---|---|
| `file`, 0.3.0 | 213, 27, 289 | | | | |
| `file`, c5dace37, one run with steal time | 71 | 3 | 43 | | |
| `file`, ba32c033 | 6,230, 877, 5,426 | | | | |
| **`file`, all five fixes** | 1, 0, 0 | 9, 1, 1 | 9, 2, 1 | 0, 0, 0 | 1,991, 2,467, 2,802 |
| TCP, seed 1833756629, all five fixes | 2,887, 1,556, 2,637 | 0, 0, 4 | 4, 8, 12 | 11, 0, 1 | 1,284, 1,446, 1,505 |

The first `file` run with the fixes lost 122 s of processor time to its host. One of its fences took 28.7 s, which was not examined; the slowest of the other runs took 2.4 and 2.0 s.
In those two, the inspection that follows a device's fault also took up to 3.4 s.

The steps, one `file` run each, on a machine that other work kept between 0 and 35% idle:

| Code | False fences | Refused puts | Longest put |
|---|---|---|---|
| Before, two runs | 220; 7,913 | 751; 1,270 | Not recorded |
| The first fix | 225 | 1,189 | 20.5 s |
| All but the fourth, beside simulated steal time | 77 | 728 | 17.9 s |
| The same, with faults for 45 s | 10 | 219 | 13.1 s |
| All five, with faults for 45 s | 0 | 0 | 9.3 s |

J17's own load, of 32 nodes in a pool that is 86% full, then passed once on cores without idle time: 57,707 puts, none refused, and the longest took 0.18 s.

## What remains

- **Over TCP,** the runs used 28 of 32 cores. Nearly all false fences came in two or three bursts, in each of which up to 870 nodes missed a renewal within one second. The cause was not found.
  0.3.0 has them too. In the first 48 s of three alternating runs on the quiet machine, the nodes' logs had 857, 740 and 28 such fences with 0.3.0, whose last two runs failed and ended after 27 s,
  and 727, 702 and 1,597 with the fixes. Each burst came 3 to 5 s after a device's fault began, so after its failover and about when the device returned.
  The next thing to test: `ShardClient::probe_devices` then makes every node's lease thread compute a handshake, at the same real-time priority as the devices' loops of leases.
- The live check of `torture` measures a blocked call from the start of the client's previous record. It thus ended two runs for a "call" of over 20 s that was two or three calls of at most 12.1 s. It is unchanged.

## Costs

A node of a rack of 1,000 rejoins up to 1 s after its link returns, instead of 0.1 s. Racks of up to 100 nodes are unaffected. A lease's request can wait for more requests while many are urgent.
An empty segment becomes free up to 1.5 `renew_deadline` after the last wait of a value. A pipe's control page has one more word, which 0.3.0 leaves at zero and ignores.
