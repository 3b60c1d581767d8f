# A thousand nodes over TCP

## Problem

No run of 1,000 nodes over TCP had passed the checked history, on one machine or on 33 (see
[tcp-separate-machines.md](tcp-separate-machines.md)). Each earlier fix had been a guess about which
traffic mattered. This time a preloaded library took the stack of one `send` in 64, and of sleeping
threads.

`torture --nodes 1000 --transport tcp --duration 30s --operations-per-s 4000`, on 20 cores. The pool
has 1,048 segments, so it is always under pressure. Each column is one run.

| Round trips a second | Before | After |
|---|---|---|
| Waiting allocations and segment claims | about 42,000 | about 9,000 |
| Each node asking whether merges are deferred | 8,000 | 0 |
| Statistics and tenant shares | 10,200 | 900 |
| Leases | 13,200 | 12,700 |
| All | 103,900 | 72,700 |
| Bytes, MB/s | 394, of which 194 were all 1,000 records for each quota check | 225 |
| Threads waiting for a segment, on average | 460 | 58 |
| Updates a second; refused | 1,472; 293 | 2,272; 0 |
| Result | Failed | Passed |

The clients' own calls had been about a sixth of the traffic.

## What changed

The changes were made together, and were not measured apart. The first four rows of the table show
what each group removed.

- **Signals and statistics ride on the renewal.** A waiter holds a counter that the agent adds to the
  pressure word on each tick. That costs no round trip, cannot lapse while the waiter sleeps, and
  tells every node how many threads wait.
- **Waiters back off by that number**, so that the rack has about two attempts in flight.
- **A sparse segment is abandoned only after 32 idle ticks.** Before, any pressure made all idle nodes
  abandon theirs. Each then needed a new one for its next put, and so kept up the pressure: one
  quarter-rack failure started a thrash that never ended. The threshold is the time that an abandoned
  segment takes to become free.
- **Evacuation, merging, eviction, sweeps, sealing and releases are batched.** A merge took five round
  trips for each value, and marking 131 segments took 262 under the claim mutex. With batches, the two
  special cases for remote pools (16 moves a pass, and deferred merges) were deleted.
- **Only the owner learns of an eviction mark**, by an ordinary hint. A rack-wide signal had made every
  node reread its marks on every tick.
- **The quota check stops reading reports** once they prove the tenant to be under its limit.

Not built: a ticket queue for freed segments, which the earlier entry proposed. Tickets of refused and
dead waiters need a second mechanism to skip them, and once the thrash was gone nothing starved.

The simulator found two defects in the first version, in 5 of 4,800 seeds. A node's new page segment is
the coldest in the rack, so its own eviction request marked it, and the now prompt hint evicted it
before its first block, for ever; the block is now taken first. And the priority of values kept pages
out of a completely free pool for three ticks; pages now leave one segment for each waiting value.

## Wrong guesses

- I took the calls that blocked for 20 s for starved allocations. Some were pauses that the test
  itself had prolonged: each injected fault opened a new TLS connection, so a wave of 250 took 17 s on
  the busy machine. The connection is now reused, and the injecting thread has real-time priority.
- On separate machines I had blamed the tunnel alone. Each of the 32 recorders also read a whole status
  of 320 KB every 50 ms, only to align its clock: up to 200 MB/s, on a network that carries 200 to 300.
  They now read the epoch.
- The tracing library caused thousands of false fences under CPU overload. Lease threads wrote to its
  one log file, whose lock a starved thread held. Overload runs must be untraced.

## Overload

With Tundra's 20M lookups and 2M updates a second offered over TCP, every client thread always has a
request outstanding, and the queues grow until a section's dozen round trips outlast the lease. Only
background work had yielded to queueing delay. Now the start of each outermost section does too, and the
pause grows with the square of the delay: a linear pause of 12 times the excess would settle at about
60 ms for 3,000 threads on the tunnel (computed, not measured). The delay is sampled from small round
trips of all threads, because on one machine it is in the run queue, which the real-time lease thread
never sees.

The price is that a slow link is throttled as if it were congested: with 50 ms of injected delay, a `get`
on a rack of a few nodes took 1,083 ms. The pause is therefore also proportional to the rack's ports
times the node's sessions, up to 2,048.

With pacing no healthy node was fenced, but the recovery after an outage of the whole rack took 7 s.
The pool process's nice value had never had any effect: it is started in a session of its own, and
with autogroups each session gets an equal share. It now raises its session's value too, which gave 1.4 s
in the next run. A pipelined read of the index also got only one frame for each pass of a busy event loop,
and now gets 192 KiB of encoded frames.

On the mapped file, the same load at 1,000 nodes on 20 cores got 1,261 and 1,418 healthy nodes fenced in two
runs, all in the first 25 s. Sampled kernel stacks showed readers inside their sections, waiting for the lock of a huge
page of the pool file. The first touch of such a page takes 6 ms on this virtual machine, the cores were
saturated, and the lock's holder had no priority. With the file populated beforehand, the same run fenced
none and achieved 18.4M lookups a second instead of 11.8M. `torture` now does that for a bulk load. `up` does
not, because it would commit all of the pool's memory and take 3 s of a core for each GiB; the limit is
documented instead. Separate machines share no such lock.

That run also showed that `rackpool check` took four round trips for each object, or minutes for a
million keys on loopback. It now takes four for 256.

## Separate machines again

The same machines, flags and fault schedules as in [tcp-separate-machines.md](tcp-separate-machines.md).
These are all the runs, in order. None gave a wrong answer, and every fence took under 1.5 s. The steal time
is the pool machine's; I read it only after the sixth run at 1,000 nodes.

| 1,000 nodes | Packets/s, steal | False fences | Slowest recovery | Liveness violations | Change before it |
|---|---|---|---|---|---|
| 1 | 52,500, 4% | 0 | 1,321 ms | 0 | The batching above, and recorders that sample only the epoch |
| 2 | 44,700, 6% | 0 | 1,767 ms | 0 | Pacing |
| 3 | 46,100, 5% | 0 | 1,423 ms | 2 | A deeper pipeline for scans |
| 4 | 49,400, 6% | 0 | 1,848 ms | 0 | Page loads exempt from pacing |
| 5 | 28,000, 16% | 1,859 | 1,828 ms | 4 | Sparse tables; page loads paced at a quarter |
| 6 | 24,300, 37% | 2,207 | 1,804 ms | 15 | Attachment checks paced |
| 7 | 51,400, 3% | 0 | 1,190 ms | 0 | None: other machines, to tell the host from the change |

| The same with Tundra's load offered | Packets/s, steal | False fences | Slowest recovery | Liveness violations | Code as in run |
|---|---|---|---|---|---|
| 1, traced | 48,500, 6% | 1,364 | 3,295 ms | 0 | 1 |
| 2 | 53,500, 0% | 2 | 1,715 ms | 4 | 2 |
| 3 | 35,100, 26% | 2,093 | 7,384 ms | 1 | 4 |
| 4 | 32,400, 16% | 1,476 | 1,460 ms | 2 | 5 |
| 5 | 32,600, 27% | 1,392 | 1,654 ms | 0 | 6 |

| 32 nodes | Slowest recovery | One recovery | Lookups/s | Change before it |
|---|---|---|---|---|
| 1 | **2,168 ms** | About 0.65 s | 19,290 | |
| 2 | 1,717 ms | 0.36 to 0.67 s | 11,899 | 64 frames in flight for a scan |
| 3 | **2,136 ms** | 0.5 to 0.8 s | 13,450 | Page loads exempt from pacing |
| 4 | 1,277 ms | Up to 0.28 s | 2,688 | Sparse tables |
| 5 | 1,297 ms | Not extracted | 3,436 | Attachment checks paced |

Runs 4 and 5 at 32 nodes shared their machines with runs 5 and 6 at 1,000, which probably explains their low rates.

- **Two recoveries in a row.** Nodes of one partition expire a tick or two apart, so the second waits for the
  first one's scan of a 16 MB index. I took the scan to be bound by the pipeline's window, and run 2 passed; but the
  scan had hardly become faster, and run 3 failed. It was bound by bandwidth, and 99% of the index was empty words. Leaving
  those out cut a recovery to a quarter. A circular scan that later failures can join was not built: on a slow
  link each joiner's own round trips lengthen everybody's lap.
- **Page reads of 20 s.** A miss opens about twenty sections, and paused before each while it held the load lock.
  Exempting it cut the longest call from 20.6 to 7.3 s. I then blamed the exemption for overload run 3, and paced loads at a
  quarter. That run had 26% steal, so it proves nothing either way.
- **Attachment checks** were paced after run 5, since idle clients' checks were a fifth of all round trips. Run 6 had
  a still slower host, so the gain is not measured.
- Below about 35,000 packets a second, every run at 1,000 nodes collapsed. The leases are 20,000 of those, and pacing
  cannot reduce them. A tick that lengthens under congestion, or one lease connection for all nodes of a machine, would.
  [slow-networks.md](slow-networks.md) continues from here.
