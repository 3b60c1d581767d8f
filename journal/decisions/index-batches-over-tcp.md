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
