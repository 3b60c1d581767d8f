# One clock, in the executor

It replaces the timekeeper of [expiry.md](expiry.md). Expiry is still an erase.

## Problem

Nodes elected a timekeeper, and each derived bounds of the pool's time from its own uptime. Six bugs came from that:
[a wrong wall clock](../bugs/wrong-wall-clock-expired-values.md), [a lost election](../bugs/lost-takeover-expired-early.md),
[takeovers that lost time](../bugs/takeovers-delayed-expiry.md) and [a stopped uptime](../bugs/stopped-uptime-expired-early.md) among them.
The last shows that no repair of the bounds suffices: a host cannot detect its own pause without a message, so any expiry time from a local
clock can be too low.

## Design

- One operation stores the executor's uptime plus its offset in the time line, and returns it. `compute_expiry` executes it, and a value has
  expired only once a result has reached its time. A node's uptime only decides when to ask.
- The line records the host's boot id and both offsets. A successor of the same boot keeps the uptime offset. After a reboot, the wall clock
  measures the downtime.
- On several devices, each operation and the end of each copy send the line. The tail replaces the offsets with its own host's, so a failover
  and a restart are the same case, and no host compares its wall clock with another's. Every member rewrites its line on each tick.
- A native standby polls the line, and takes its offset from the latest change. An idle server changes the line every 100 ms.

`models/pool_time.pml` checks the head and the tail with uptimes that stop at any tick.

## Late is forced

A tail receives a time that is 300 ms below its own estimate. Either the record was delayed, or the head's uptime stopped and the head has given
that time to a writer. The tail sees the same bytes at the same instants in both cases. If it keeps its estimate and then becomes the head, the
writer's value expires 300 ms early in the second case; the model's `KEEP_HIGHEST_OFFSET` is that trace. If it follows, all values are 300 ms
late in the first. So a change of the head to another host loses the delay of the last record, and 1,000 changes with a latency of 100 µs stay
below 1 s (`TimeFailoverTest`). Hosts with the same boot id and host name share the offset and lose nothing.

The same holds for one executor whose uptime stops: no message tells it how long, unless it trusts a node's clock, which may itself be wrong. Values
are then late by the stop. A reader whose own uptime stops asks again within 500 ms of running time.

## Options

| Question | Option | Verdict |
|---|---|---|
| The operation | A new kind | A ring's command has three bits for it, all in use. A new layout needs a pool format, a migration and a stop of the rack |
| | **A `fetch_add` of 0 with a tag in its unused field** | Chosen. An executor of 0.3.0 returns 0, which is no time. The line keeps its first five words, so no format or protocol changes |
| The line in a ring's round | Logged words | A redo after a failover changes the line long after its time, and the standby loses the whole outage |
| | **An unlogged line, as for a payload** | Chosen. It is visible before the log |
| A tail's offset | In memory only | If both members restart and the tail is chosen, it has the head's record, and uses the wall clock within one boot |
| | **In its own copy of the line** | Chosen. The members differ in that line, which the simulator's comparison skips |
| The host's identity | With the host name, as in 0.3.0 | A new container on the same machine looks like a reboot |
| | Without | The clones of a virtual machine share a boot id, but not an uptime |
| | **Both** | The line's own successor accepts either. A tail or a standby needs the host name too |
| A node's estimate | Renewed in the background | 10,000 replicated changes a second at 1,000 nodes |
| | **Renewed by the first read after 500 ms** | Chosen. A join no longer waits for the time |

A `file` pool's executor outlasts a rolling upgrade of its nodes. Those nodes compute the time from the line and their own clocks, which are the
executor's, and [store the first line](../bugs/upgrade-used-wall-clocks.md). Behind any other executor of 0.3.0, calls that need the time fail with `unavailable`. A node of 0.3.0 keeps its own bugs until it is upgraded.

## Remains

A host that has not seen the server of a running native pool [continues from the stored time](../bugs/takeover-used-the-wall-clock.md), plus as much of the outage as
[another process has observed](../bugs/outage-before-a-takeover-delayed-expiry.md). A pool that all nodes have left has only the two wall clocks on another host, as after a reboot.

## Cost

Each `compute_expiry` is one request, which is replicated on several devices. A node that reads expiring values makes two more a second.

One client with 256 values of 64 bytes ran against 0.3.0 and this design alternately, three times each. The whole rack had three cores of a loaded machine,
so only the large differences count. Each cell is the range of the three medians, in µs:

| Call | Version | `file` | TCP | Three devices over TCP |
|---|---|---|---|---|
| `put` | 0.3.0 | 1.1 to 1.8 | 42 to 61 | 1,030 to 1,350 |
| | New | 1.1 to 1.8 | 38 to 42 | 860 to 1,310 |
| `compute_expiry` and `put` | 0.3.0 | 1.2 to 1.9 | 39 to 62 | 680 to 1,370 |
| | New | 2.0 to 3.0 | 54 to 78 | 4,550 to 5,610 |
| `get` of an expiring value | 0.3.0 | 0.26 to 0.33 | 14 to 22 | 250 to 420 |
| | New | 0.28 to 0.33 | 14 to 20 | 340 to 420 |
| A batch of 32 such lookups | 0.3.0 | 3.0 to 3.1 | 20 to 29 | 430 to 480 |
| | New | 3.1 to 3.4 | 19 to 31 | 420 to 500 |

So a single put with an expiry takes 1.4 to 2 times as long on one device, and lookups cost the same. On three devices over TCP, `compute_expiry`
alone took 660 µs, so the pair is slower than its parts. A lock, which also changes the root, took 10 ms there in both versions. Threads that poll on too few
cores are the likely cause, which was not confirmed. On three mapped devices, one run gave 32 µs for the request, and 172 µs instead of 111 for the pair.
