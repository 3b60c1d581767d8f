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

## Resetting the stall timer

`is_reclamation_blocked` can refuse pages after two brief stalls on a busy machine. Ending its series at each healthy
observation was tried, and fails `NodeThatStallsTheGracePeriodDelaysALoadByAtMostTwoSeconds`. It was not kept.
