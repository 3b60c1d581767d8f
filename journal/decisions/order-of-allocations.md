# The order of allocations that wait for a segment

## Problem

When more nodes wrote than the pool had spare segments, [some puts starved or blocked for 24 s](../bugs/puts-wait-for-segments.md).

## Design

1. A waiter has one of four ranks, by its age. Its node's renewals add it to that rank's field of the `pressure` signal. A failed node simply stops adding, so no queue needs recovery, and no format changes.
2. From 128 ms, a waiter is overdue, and other nodes close their segments at their next sealing.
3. A younger waiter leaves a free segment and a long tail for each older one. All nodes leave those with the lowest ids, so a slow node's target stays available.
4. A node keeps a segment for 8 times the duration of its search, and at most for a lease.
5. While waiters are overdue, cleaners skip segments whose tails those could use.
6. After a lost race, one round trip reloads all candidates. A node's threads share one failed attempt. Sleeps, pacing and a waiter's cleaning end at the call's deadline.

## Measurements

In virtual time, so they do not depend on load. The longest put of a node with round trips of 20 ms, beside 12 fast writers and 10 segments; 3.6 s means that it waited until they ended:

| Version | Longest put |
|---|---|
| Steps 1 and 2, and leaving any one segment | 3,658 ms |
| The lowest ids | 3,268 to 3,666 ms |
| **A node also remembers an older waiter for 500 ms** | 516 ms |
| That, without step 3 | 3,621 ms |
| That, without step 5 | 615 ms |

I blamed the cleaners for the second row. The cause was that a slow node renews rarely, so most polls of a fast node did not show its waiter. Only one waiter is remembered:
an outdated count of hundreds would withhold every segment.

80 nodes with round trips of 70 ms, and 62 segments, for 24 s:

| Factor of step 4 | Step 5 | Saved values | Longest put |
|---|---|---|---|
| 0 | No | 1,209 | 6.6 s |
| 0 | Yes | 1,446 | 6.3 s |
| 3 | Yes | 2,787 | 5.6 s |
| 8 | No | 2,350 | 9.1 s |
| **8** | **Yes** | 3,272 | 5.3 s |
| 8, without step 3 | Yes | 3,300 | 9.5 s |

I first left out step 4, and removed step 5 because of the first table. The real script with 320 such nodes then met its deadline, but fell to 20 puts/s.

Real processes on five cores of a shared machine with a load average of 100 to 300, one run each:

| 320 nodes, 256 segments, 70 ms, 24 s | Puts | Refused | Longest put |
|---|---|---|---|
| `c5dace37` | 12,502 | 72 | 24.0 s |
| Without steps 4 and 5 | 1,986 | 146 | 11.6 s |
| **All steps** | 8,224 | 8 | 10.6 s |

With 32 nodes in a pool that was 86% full, `c5dace37` refused a put after 10.3 s. With all steps, the longest of 35,036 puts took 1.5 s, and none was refused.

## Costs

Fairness costs a third of the puts of the 320 nodes, because segments change their owners. A pool without overdue waiters behaves as before. A put inside a read section cannot wait, so it can be refused
after its node has closed a segment for a waiter. The order applies to one sample of the segment table, so in a pool of over 512 segments it needs proportionally more waiters to take effect.
