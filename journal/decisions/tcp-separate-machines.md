# A rack on separate machines

One 8-core pool machine and 32 two-core machines, all virtual, with TLS. A round trip takes 3 ms when
idle. The network is a user-space tunnel that saturates at about 50,000 packets or 200 to 300 MB a
second into the pool machine. No run gave a wrong answer. Everything below is a deadline or a liveness
defect, and each comes from code that had assumed that a round trip is free.

## Containers

The first cold start of a 512 MB image had not finished after 200 s. Storing a page takes about seven
round trips, and the loader had one thread per core. With 48 threads for a remote pool, and a tick of
25 ms instead of 4 ms, it took 34 s.

## 32 nodes, the same load and fault schedule each time

| Run | Slowest fence | Slowest recovery | Calls over 20 s | Cause, and the change that followed |
|---|---|---|---|---|
| 1 | 2,715 ms | 3,794 ms | 60 | A lease also had to lag by 83 ticks, and a tick took 21 ms instead of 4. It now may instead be a third of the deadline old on a clock that advances only with ticks. A waiting allocation did not count the time of its own attempts |
| 2 | 1,087 ms | 1,641 ms | 0 | One reported success after a fence. The raw history showed a defect of the recorder, which gave a failed load the end time of the lookup before it |
| 3 | 1,694 ms | 2,002 ms | 1 | A new node got no segment for 36 s. Evacuation takes four round trips an object on the thread that also evicts. It now moves 16 objects a pass |
| 4 | 849 ms | 1,359 ms | 0 | Passed. Refused updates fell from 21 to 0 |
| 5 | 878 ms | 1,846 ms | 0 | Passed, with deferred merges. It achieved 9,013 lookups/s against 30,310 in run 4; the cause was not found |

Merging adopted segments was added afterwards and cannot stop halfway, so over a network it waits
until values hold most of the pool. A pool that is nearly full of values still meets that stall.

## 1,000 nodes, the same load and fault schedule each time

A 4 GiB pool has two segments a node, so it is always under pressure, and 2,000 calls a second
saturate the tunnel. Round trips then take 50 to 100 ms.

| Run | False fences | Slowest recovery | Changes before it |
|---|---|---|---|
| 1 | 11,129 | 32.8 s | A contended segment claim picks at random among 256 free ones |
| 2 | 2,459 | 6.0 s | One round trip a renewal. Exponential timers for the backup scan, which hundreds of nodes had run at once at 67 KB each. One handshake a join instead of three, off the event loops |
| 3 | 3,386 | 6.7 s | A connection for the lease alone. Recovery clears locks and slots in one batch |
| 4 | 5 | 1.4 s | Pollers and the reclaimer sleep for 12 times the lease connection's queueing delay |
| 5 | 4 | 1.3 s | A deferred lease counts only sections that are still open |
| 6 | 0 | 1.5 s | A thread opens its connection before its first read section. Waiting allocations back off further |
| 7 | 1 | 2.8 s | Deferred merges |

Run 3 was the surprise: two sound changes made it worse. In run 2 the handshakes had fenced half the
rack at the start, which throttled it. In run 3 the nodes that survived filled the pool and polled
for space, the polls delayed the leases, and each false fence orphaned more segments. A closed loop of
pollers has no stable point without congestion control, however cheap each poll is.

I first blamed the last false fences on the load. Half the load still gave one, six seconds after the
start, which pointed to handshakes inside read sections instead.

In run 6, three puts of nodes that had just rejoined waited 20 to 25 s for a segment and then
succeeded. Waiting nodes race for each freed segment, and nothing makes that race fair. In run 7, two
page reads waited as long, and six recoveries missed 2 s; their causes were not examined. No run at
1,000 nodes passed every check. [thousand-nodes-over-tcp.md](thousand-nodes-over-tcp.md) continues
from here.
