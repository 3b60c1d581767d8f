# Waiting for another node's load

## Problem

A waiter took a load over only after 10 s without any progress. A loader with a slow link or a starved processor
always makes some, so healthy nodes waited for as long as it took. Waiters also polled the lock, up to 5,000 times
a second on each node, and images had another polling loop than `PageSource` and `replay`.

All figures are single runs of `bench/starts/waiting_starts.py` or of its functions, on a 32-core machine with a load
average between 10 and 180. Read their orders of magnitude.

## Options

| Option | Verdict |
|---|---|
| A shorter stall timeout, or a minimum rate | Rejected without a run: a slow registry looks the same, and would be fetched by every node in turn |
| The loader releases a load whose time goes to the pool | Rejected without a run: a starved loader cannot, and in a rack that is slow everywhere each loader would |
| **The waiter compares the holder's node with its own** | Chosen |

One thread of each node makes one round trip every 5 ms for all locks that it holds or awaits. It adds credit to the
progress word of the former, and wakes the waiters of the latter. Credit is time, reduced by late wake-ups and, while
pages are being transferred, by the round-trip time. A loader's own stores queue on its link, so the round trip is
probed with stores held back.

## Result

A healthy node's start while another node loads the same 128 MiB layer, on the default transport. The starved loader
runs for 3% of the time.

| Loader | None | 1 ms | 5 ms | 50 ms | Starved |
|---|---|---|---|---|---|
| Cold start, 6075d56 | 0.54 s | 2.8 s | 11.0 s | 122 s | 6.1 s |
| Cold start, now | 0.38 s | 1.0 s | 1.0 s | 1.0 s | 1.7 s |
| Refetch, 6075d56 | 0.62 s | 0.7 s | 1.3 s | 11.9 s | 1.2 s |
| Refetch, with takeovers alone | 0.85 s | 0.5 s | 1.3 s | 5.8 s | 1.4 s |
| Refetch, now | 0.51 s | 0.7 s | 1.4 s | 1.7 s | 1.2 s |

The native back end added at most 1.2 s. TCP added at most 1.0 s, except for a cold start behind the starved loader:
4.3 s against 0.8 s.

## What the first version missed

- **Eviction.** A refetch runs in a full pool, where the slow node's read sections prolong every grace period. The
  healthy node held the lock and still stored only 50 MB/s. Pages are now refused once the grace period has kept
  stalling for 250 ms. By itself, that took a refetch from 2.9 s to 1.9 s.
- **Moderate starvation.** With the loader on one core beside four busy loops, a 256 MiB start took 6.9 s, because the
  scheduler favours a thread that mostly sleeps. Squaring that thread's share gave 1.1 s. Beside two loops the loader
  has a third of a core and keeps its load: 3.5 s against 0.45 s.
- **Shared cores.** With eight TCP nodes on two busy cores, 2 of 6 runs downloaded up to a third of the bytes twice. An
  idle waiter woke promptly, although its load would have been as slow. It now spins for 80 ms to measure its real share
  before a takeover: 0 of 8 runs.
- **Tried and dropped.** Time inside a round trip counts as credit, so a TCP node that is stopped there looks healthy.
  Scaling the whole step by the sleep's lateness brought the 4.3 s down to 1.7 s, but 2 of 4 runs on shared cores then
  downloaded 1.6 to 1.7 times the bytes. The machine was also busier in those runs.

## Shared cores and throttled links

Two kinds of slow holder looked healthy: one with a third of a core, whose monitor wakes promptly, and one with a
throttled link, whose idle round trips are short. A holder that uses under 45% of a core and gains little by spinning
now gets a quarter of its credit. Over TCP it also times a request of 128 KiB, and reports that loss separately.

A healthy node's cold start of a 256 MiB layer, as the median and range of three alternating runs, at a load average of
140 to 190:

| Other loader | None | Starved | A third of a core |
|---|---|---|---|
| TCP, before | 2.2 s (1.9 to 3.3) | 4.3 s (2.8 to 4.9) | 11.4 s (10.3 to 15.4) |
| TCP | 2.8 s (1.8 to 5.7) | 4.3 s (3.2 to 4.7) | 3.9 s (3.6 to 4.2) |
| Default | 1.1 s (0.6 to 2.4) | 1.4 s (1.3 to 2.1) | 1.3 s (1.2 to 1.9) |
| Native | 0.7 s (0.5 to 3.9) | 1.4 s (1.4 to 1.6) | 2.1 s (1.3 to 2.5) |

The starved case did not gain. Behind a loader with 20 MB/s, a start of 128 MiB fell from 7.4, 7.7 and 7.8 s to 1.8, 1.9
and 1.9 s, against 1.4, 1.8 and 1.9 s without the limit.
The first version caused needless takeovers in four ways.

| Symptom | Cause | Fix |
|---|---|---|
| With both nodes at 10 MB/s, 2 of 3 runs loaded twice | The eight round trips of a probe ended before the holder's queued stores did, and measured up to 9 ms. Credit also arrived in bursts | A probe continues while its samples fall, and a waiter below 55 MB/s ignores the holder's bandwidth: 0 of 6 |
| 27 of 4,800 simulator seeds failed | A holder reports nothing during a probe, which took up to 1.1 s | A timeout left 2 of 4,800. A small first request left 3 of 24,000, and no probe in a load's first 100 ms left none |
| With eight TCP nodes on two shared cores, 5 of 12 runs loaded twice | A starved holder's probe is slow too, so it was charged twice | Judging the two apart left 6 of 18, and a fixed credit for saturation 2 of 18. With half a core required of the waiter, 1 of 18, as without the two checks |
| Found by review | A holder that was stopped during its spin got credit for that time | The spin is outside the step |

## A holder that is stopped inside a step

A native node sometimes waited over 2 s for a holder that ran for 2% of the time. A trace showed that the holder had
been stopped inside a step of its monitor, whose whole duration was credit: 100 or 200 ms of a window's 600. Each
window without a takeover costs 0.7 s. Except over TCP, where a step can queue behind the node's own stores, a step's
credit is now at most four intervals and the round trips of one probe.

| Wait on two cores beside 11 busy loops | Runs | Median | Longest three |
|---|---|---|---|
| Native, before | 24 | 0.73 s | 1.45, 2.05, 2.06 s |
| Native | 20 | 0.72 s | 0.75, 0.79, 0.80 s |
| Default | 20 | 0.71 s | 0.75, 0.75, 0.78 s |
| TCP, unchanged | 20 | 0.78 s | 0.81, 0.83, 0.83 s |

Eight nodes then pulled 12 layers of 16 MiB on two cores beside three busy loops. On the default and native transports,
no layer was requested twice in 15 runs before the limit and 14 with it. Over TCP, 2 of 21 runs made 17 and 18 requests.

A timeout of 2 s in `WaiterWithIdleCoresTakesOver` failed 8 of 81 runs on the cores of those racks, where the test's
waiter is starved too. It therefore stays at 20 s.

## Nodes of 6075d56 in the same rack

One run each, with a 16 MiB layer at 4 MB/s. Every start read the right bytes.

| Holder | Waiter | Result |
|---|---|---|
| Old | New | The holder adds no credit, so it is taken over: two downloads |
| New | Old | One download |
| New, with a stalled response | Old | The waiter takes credit for progress, and waits for the holder's own retry: 16.5 s instead of 10 s |

Trusting a holder that reports progress without credit would save that download, but a slow old node would again delay
new ones for minutes. Both effects end with the upgrade, so they stay.

## Polling

The monitor reports a release, so a waiter for a layer polls once a second, only to find a stall. Waiters for a span
still poll, since its pages arrive before its end.

32 nodes start six images of 128 MiB for two tenants each, all on seven cores that other work also used. Each byte was
downloaded once.

| With the monitor alone | One node | 32 nodes | Processor time of the nodes and the pool process |
|---|---|---|---|
| Default | 1.7 s | 17 s | 6 s, 26 s |
| TCP | 5.9 s | 27 s | 35 s, 118 s |
| Native | 1.8 s | 14 s | 9 s, 43 s |

Polling once a second took 88 s of processor time over TCP, against 90 to 130 s in four runs before it, which is within
the noise. The target of twice one node's time is missed on shared cores, where 384 containers must start instead of
12. With eight nodes on two cores, the starts took 6.2 s cold and 5.0 s with the images already loaded; over TCP, 17.4 s
and 6.3 s, against 8.1 s for one node. Separate machines were not measured.

With all changes, 32 TCP nodes started six uncompressed images of 64 MiB in 19.9 s with 68 s of processor time. 6075d56
took 33.8 s and 143 s.

On 32 cores with a load average of 70 to 220, the six images of 128 MiB took these times, in three alternating runs:

| Transport | One node | 32 nodes | 32 nodes, already loaded | Median processor time of 32 cold nodes; of their commands |
|---|---|---|---|---|
| Default | 1.0, 1.2, 2.1 s | 6.0, 7.7, 8.6 s | 5.1, 6.5, 8.0 s | 13 s; 31 s |
| TCP | 2.3, 3.8, 5.6 s | 8.5, 10.2, 10.9 s | 7.0, 9.4, 9.3 s | 46 s; 27 s |
| Native | 1.8, 2.6, 2.1 s | 5.2, 8.3, 8.7 s | 5.0, 8.9, 8.6 s | 22 s; 29 s |

Waiting for the loads thus adds under a quarter. The rest is the processor time of 384 starts on one machine, where
runc has about 70% of the commands' share.

## Resetting the stall timer

The first timer refused pages after two brief stalls on a busy machine. Ending its series at each healthy observation
was tried, and fails `NodeThatStallsTheGracePeriodDelaysALoadByAtMostTwoSeconds`. `StallBudget` instead counts the time
that allocations have waited.
