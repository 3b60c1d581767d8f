# Round trips and wake-ups on several devices

## Problem

Four devices were slower than one: 0.12M against 1.35M lookups/s in batches of 16, and 2.1 against 3.5 GB/s of pages.

A link already sent one packet to each device, with the term checks inside it, and waited for all devices at once. Both sides
together spend 8 µs on the requests of 30 keys. But a profile had the wake-up of the peer in first place on both sides, and nothing
else above a quarter of it. So the cost is the number of exchanges, each a request and its response between a node and one device.

## Changes

| Change | Effect |
|---|---|
| `get_batch` loads the change counts with the objects. They must follow the slots, and shards order nothing within a round trip | 3 round trips become 2 |
| Both sides poll by the rule of [one device](tcp-round-trips.md). A lease thread and the loops of pages never poll | See below |
| Pages have their own connections and event loops. A term check travels in the lane of its read | No word waits in an event loop for a page |
| The lease loop has real-time priority | A renewal waits for no time slice, which the pacer would take for congestion. Not timed by itself |
| Parts of at least 8 KiB are encrypted without a copy, and responses leave at 128 KiB | One copy fewer on the device |
| `put_batch` loads the winners of all lost races together, and needs no further attachment check | Each lost race took 2 round trips of its own, and all of them now take 1 |
| The head prefetches the words of a request | Not timed by itself |

M/s on 4 devices, `tcp_benchmark --parts redis` on a quiet machine with 8 cores a side, medians of three runs. The second column has the
first, third and fifth change.

| Batch | Before | Without polling | With polling | Redis cluster |
|---|---|---|---|---|
| Gets, 16 | 0.37 | 0.55 | 0.83 | 0.48 to 0.51 |
| Gets, 256 | 4.02 | 4.85 | 6.83 | 2.40 to 2.60 |
| Puts, 16 | 0.14 | 0.16 | 0.20 | 0.21 to 0.25 |
| Puts, 256 | 0.81 | 0.74 | 1.12 | 0.95 to 1.01 |

With one core for each device, page reads on 4 devices rose from 1.97 to 2.87 GB/s, beside 0.66 and 0.82 on one device. In the run before
these changes, a node was fenced while 48 nodes loaded racks of such devices; the cause was not found.

Those runs also gave 8 devices only 1.0 to 1.4 times the gets of 3, and 1.0 to 3.0 times the puts, with ranges that overlap or span a factor
of three. The target is 2.2. They had twice as many clients as the benchmark has now. First starts on 4 devices at 11.1 a second had a
p99 of 4.7 to 10 s, and took 4.4 to 6.2 processor seconds each.

The term check's lane and the fourth, sixth and seventh change came after these runs, and have not been timed on a quiet machine.

## What limits it

A batch of 16 gets takes 8 exchanges on 4 devices, where Redis needs one for each primary. A small batch reaches every device, so more
devices add exchanges as fast as cores. A batch of puts takes four round trips, of which two pass through a chain.

## Not built

| Option | Why not |
|---|---|
| Combining the requests of a node's threads | It helps only nodes with many more calling threads than cores. It needs shared connections, on which a preempted thread must block no read section. The mount combines its reads [above the library](tcp-start-cost.md) |
| Sending a put's lines with the load of its buckets | It would save one round trip of four, but only one exchange of about twenty |
| Skipping the term check for immutable objects | An excluded tail can hold an earlier object of the same key at the same address |
| One transport for one and for several devices | Not measured, because no device runs without etcd yet. The channel lacks streamed reads, sparse table reads and puts in one request, so it is unlikely to be within 3%. Both share the cipher, the pacer, the polling rule and `socket_calls.h` |
