# No failover, lease or read section waits for work that grows with the pool

[The bugs](../bugs/waits-that-grow-with-the-pool.md) showed the problem. All figures here are from four cores of a virtual machine with 32, whose load average was
120 to 600 and which had much steal time. So compare ratios within a run, not rates.

## Replicas' memory

| Option | Verdict |
|---|---|
| Allocate in steps of 50 ms on the controller's thread | One slow `fallocate` still delays a failover |
| **One thread allocates, unmaps and punches** | Freed memory still precedes the next allocation, and no file is removed while it is being created |

A device was killed as its drain began, in a pool of 18 GiB: calls waited 0.44 s, and 0.45 s without the drain (one run each).

A segment's `fallocate` precedes its request on the same thread, without the replica's mutex. A background allocation was rejected: the claim must be refused if
the memory is missing, or a later store faults in a full tmpfs. A background release was rejected too: a restart must not find earlier contents in place of an omitted page.

## Nodes' mappings

| Option | Verdict |
|---|---|
| Check the term word before each load too | Not needed once a punch covers 2 MiB, and it would load a contended line twice |
| Map each new member at a new address | Nine shards of a pool of 4 TB already reserve 72 of 128 TB |
| Clear the old page tables at real-time priority | All nodes of a host would do so at once, above the devices |
| **Two parts for each shard, kept by replica and not by role, and a thread that replaces one** | Chosen |

A drain beside 160 nodes that had read a pool of 2 GiB fenced 137 nodes before and none after. The longest lookup fell from 7.8 to 1.9 s (one run each). The cores
were then 2 to 5% idle, against 20% before the drain.

## Reads during a copy

Two threads made checked lookups over TCP while one of four devices was drained, with 750 MB of values. The table has their rate during the drain as a share of that
before it, from three alternating runs of one build. The limited link is one token bucket for all loopback traffic.

| | Loopback | Drain | 1 Gbit/s | Drain |
|---|---|---|---|---|
| Reads are records behind the copy | 41, 59, 27% | 2.5, 2.3, 4.1 s | 18, 18, 7% | 5.2, 5.5, 6.8 s |
| The source serves reads | 63, 59, 75% | 2.5, 2.2, 2.8 s | 22, 19, 32% | 5.2, 5.8, 5.5 s |
| And a move's window adapts | 64, 58, 61% | 3.1, 2.3, 3.3 s | 45, 29, 47% | 5.7, 5.3, 6.1 s |

**A wrong guess** was that the first change would suffice. Against the previous commit, a first comparison on the limited link showed no gain: 6, 21 and 20% against
12, 16 and 22%. The copy's 512 KiB for each shard queued ahead of every request, whoever answered it. The adaptive window gains nothing on loopback. A fixed
window of one record would limit a move to 50 MB/s with round trips of 2.3 ms, and was not built.

A direct read that falls back still sends the rest of its batch as messages. That now happens only while a term changes or a new member is mapped.

## A killed executor

| Option | Verdict |
|---|---|
| `MADV_DONTNEED` of sealed segments | Each later store takes a page fault, and the index's page tables still grow with the pool |
| A robust futex for each thread | It reveals the death early, but five file locks would still be held |
| **A child that shares the address space** | The executor's exit only drops a reference. No cost for requests |

With 4 KiB pages, puts waited 24 ms after the kill with 12 GiB, of which the executor had mapped 11. They had waited 0.42 s with 10 GiB. With 48 GiB, they waited 25 ms (one run each).
If the child is killed too, as by the out-of-memory killer or with a whole cgroup, the earlier wait can return.

## The remaining waits at 4 TB

These are computed, for four devices: 8 shards of 512 GiB, 262,144 segments of 16 MiB, and 45 ms for each GiB of page tables.

| Who waits | For | At 4 TB |
|---|---|---|
| The controller | A small replica, before it continues without it | 10 ms, constant |
| A request, and the others of its thread | One segment's allocation or release | 8 to 55 ms at 2 to 0.3 GB/s, constant |
| A reader's page fault | One step of a punch | 0.09 ms for each node that has read that range; 90 ms with 1,000 |
| A node's `mmap` | One step of `MADV_DONTNEED` | 0.4 ms, constant |
| A node's `mmap` | The `mremap` over empty page tables | 262,144 tables, about 50 ms, if the kernel has not reclaimed them in those steps |
| A replica's mutex | `list_ranges`, when a copy begins | About 140,000 extents, 3 ms |
| An executor's successor | Mapping huge pages | 50 ms, bounded at 64 GiB |

These still grow, but delay no failover of a single fault, and no healthy node's lease, unless it shares a process with a fenced one:

| What | At 4 TB |
|---|---|
| A node reads a shard through messages while it clears the old tail's page tables | Up to 46 s |
| A copy begins after its replica's allocation (J27) | 4 to 30 minutes |
| A restart of both members checks the whole replica | Not measured |
| A killed device or TCP pool process restarts only after its page tables are freed | 45 ms for each GiB |
| A fenced node of a `file` or native pool frees its page tables before it rejoins | 45 ms for each GiB that it has read in 4 KiB pages |
