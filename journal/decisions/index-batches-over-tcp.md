# Index batches over TCP

## Problem

On 49 machines the index served 1.0M lookups/s, where its links allow 21M ([the table](where-the-time-goes.md)). Its 128 threads waited for rounds in
sequence and in the pacer, so the rate is the keys in flight divided by the time of one `get_batch` and one `put_batch`.

All times below are from four cores of a shared 32-core virtual machine, with 20 to 35% steal time and the load average that each table gives. They
differ by a factor of two between equal runs. The counts of rounds do not depend on load. A *round* is one `ShardClient::send_batch`.

## The pacer

The pacer subtracted one minimum from all round trips of the lease lane. Those included two-hop renewals, and polls for the map that are received
only after a wait of 10 ms. One slow member of the root thus paused every call of every node.

- **In a rack of up to 64 nodes, it paces on the smallest delay among the devices that it has sampled in the last 250 ms.** Each device has its own
  minimum, from single-hop reads only. Each tick reads from both members of the root. A larger rack renews without such reads, and keeps the old rule.
- The design left congestion at one device unpaced. I kept a bound: what one device has beyond 50 ms counts, because a dozen such round trips approach
  the deadline.
- **A node's own transfers explain 2 ns of delay for each byte in flight.** Otherwise 24 MiB of a replay would pause the same node's misses. On a link
  slower than 4 Gbit/s, or a shared one, the rest of the delay is still paced.
- Rejected: a higher tolerance for small racks. The rollback's round trips need the short queue ([slow networks](slow-networks.md)).

Four devices, 2 ms of delay, two clients of four threads, batches of 256, for 5 s. The root's head was stopped for 10 to 40 ms and then ran for 5 to 40 ms.

| Load average 184 to 249 | Before | After |
|---|---|---|
| Pauses, of 40 thread-seconds | 15.7, 16.7, 22.5 s | 0.0, 0.1, 0.3 s |
| Lookups/s | 13,200, 14,800, 8,700 | 23,400, 24,300, 17,600 |

With stops of 5 to 35 ms in every 57, the noise hid any difference: 49,200, 25,100 and 54,700 before; 30,900, 41,200 and 69,800 after.

## Larger batches

`bench/network/delayed_index.py` has the load. These runs had 400,000 keys, four devices, 14 ms of delay and two clients of four threads, for 4 s, at
load averages of 324 to 436. Each row adds to the one above. A preloaded library counted the rounds by their stacks.

| 8,192 lookups and 819 puts | Rounds of lookups; of puts | Lookups/s | Medians of the two calls, ms |
|---|---|---|---|
| With the new pacer | 16; 19 | 98,300, 98,300, 98,300 | 265 to 287; 351 to 374 |
| One section for 8,192 keys, and each distinct key loaded once | 2.2; 19 | 145,400, 167,900, 184,300 | 35 to 53; 308 to 391 |
| Groups of 1,024 puts | 2.2; 4.9 | 364,500, 372,700, 440,300 | 37 to 47; 91 to 101 |

**Batches of 1,024 gain nothing from these:** 69,100, 68,400 and 74,000 lookups/s before, and 69,100, 69,900 and 72,700 after. They already took 2 and
4.7 rounds. With 7 rounds of 2.3 ms, 128 such threads cannot exceed 8M/s, and with 14 ms 1.3M/s. Their only gains are the pacer and the kept segment below.

- **The section ends at the byte budget.** The bucket round shows each block's size, and the section loads the prefix that fits. It always takes as many
  keys as before, up to 1,024. The design deferred the rest by key, but a prefix needs no second list, and traces no lookup twice.
- **Repeated keys** are 43% of such a batch. Loading them once took the link from 866 and 908 to 491 and 477 bytes a lookup, with its share of puts. On
  loopback it gained nothing with batches of 1,024: 1.01, 0.93 and 1.22M/s before, and 0.98, 0.91 and 0.78M/s after. With uniform keys, those were 0.74, 0.69
  and 0.66M/s, and 0.62, 0.74 and 0.61M/s. It stays for the bytes, which the hottest keys put on a few devices.
- **A group's runs share one round.** A run ends at each change of tenant, and each took a round, as did each new tenant's account.
- **Undecided writes are attempted again together.** A larger group has more inserts that choose one slot, and four conflicts left all its other writes to
  single commits of three rounds or more.
- Processor time is not the limit: a client takes about 1.2 µs a lookup with its puts and its checks, and no function has over 7% of that.
- On `file`, four alternating runs gave 569, 430, 250 and 532 thousand lookups/s before, and 717, 553, 737 and 528 after. That noise cannot show 3%.

## On 49 machines

The first run had a worse network than the earlier one: five or six devices had 30 to 55% steal time, and a round to all took 25 to 35 ms. Lookups alone reached
13M/s. With puts, one phase gave 1.4M/s and later ones 3 to 4.5M/s. Seven such rounds allow 4 to 6M/s. It led to three changes.

- **The budget collapsed.** In the slow phase a batch of lookups took 382 ms, the time of five sections of 1,024 keys, so I inferred a budget at its minimum.
  A section that waits for a stalled device is slow at any size. Up to 250 ms, a slow section now lowers the budget only to what another has transferred in
  125 ms within the last second.
- **An idle value segment stays open for `renew_deadline`** in small TCP racks too. It was closed after 64 ms, which is less than the lookups between two
  puts, and a claim takes several rounds. A waiting allocation still closes it at once.
- **Concurrent batches share the budget** ([the bug](../bugs/concurrent-batches-fenced-their-node.md)).

One machine reproduces the collapse when two of four devices are stopped for 10 to 90 ms and then run for 5 to 40 ms. With two clients of two threads, 14 ms of delay
and a load average of 120, these changes and the budget's growth by quarters were measured only together:

| | Before | After |
|---|---|---|
| Lookups/s | 45,100, 51,200, 45,100 | 72,700, 71,700, 67,600 |
| Median batch of lookups, ms | 411, 269, 398 | 165, 141, 192 |
| Median batch of puts, ms | 315, 309, 333 | 253, 260, 263 |

The rate's ramp of 10 s was the joins: the clients' first calls ended in seconds 2 to 14, and no call took over 2 s.

**What stands in the way** is the five rounds of a put: the objects, the buckets, the headers, the compare-exchanges through both members, and the winners
of lost races. With Zipf 0.99, nearly every batch loses one race. Not built: storing the objects in the round of the buckets, which needs a new call of the port,
and returning a winner's header with a failed compare-exchange, which changes the protocol. Each saves one round of seven.

## Slow links

`slow_network.py --nodes 200 --packets-per-s 4800 --duration 40` passed once before and once after the larger batches, with no healthy node fenced. The slowest fence
and recovery took 1,397 and 1,592 ms before, and 1,093 and 1,235 ms after. It has neither several devices nor large batches. Two clients of 16 threads with
batches of 8,192 behind 200 Mbit/s had no fence in two runs of each version.

## Two suspected regressions since 0.3.0

Three alternating runs each, at load averages of 155 to 218.

| | 0.3.0 | Now |
|---|---|---|
| `INCR`/s on `file`, 16 connections | 16,100, 31,500, 52,900 | 20,700, 58,000, 44,500 |
| The same in pipelines of 16 | 188,500, 174,800, 203,700 | 220,300, 174,500, 195,700 |
| Median put on three TCP devices, µs | 536, 589, 444 | 538, 544, 580 |
| With `compute_expiry`, µs | 539, 671, 540 | 882, 1,005, 2,023 |
| The same with one thread for each device | 516, 489, 520 | 776, 621, 3,046 |

`INCR` shows no loss. A put with an expiry pays for the replicated request of `compute_expiry`, 120 to 650 µs, without which
[values expired early](../bugs/stopped-uptime-expired-early.md). The runs of 2 and 3 ms remain unexplained. The client's polling is not their cause: its yields of
over 1 ms were under 2% of the time, and five runs without yields had medians of 374 to 1,516 µs, against 574 to 996.
