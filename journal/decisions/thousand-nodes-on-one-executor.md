# A thousand nodes on one executor

**Problem.** The first run of `torture --nodes 1000 --seed 11` on the executor fenced 9,742 healthy nodes and never recovered. All runs are single ones, on 32 virtual
cores that compilers and other tests also used.

| Change, each on top of the last | Faults | Healthy nodes fenced |
|---|---|---|
| None | All | 9,742 |
| One waiter in 2 ms asks whether the executor exists, and a large rack renews every 100 ms | All; executor only | 497; 3,752 and 4,335 |
| Rings are served in order of arrival, and a round wakes waiters for at most 100 us | All; executor only | 0; 0 |

Each row has two changes, which were not measured apart.

**The lock list.** Linux keeps a file's locks in one list under one spin lock, and each node holds one. Every query, and every `close`, scans it. Once the executor was 10 ms
late, all lease threads did both, at real-time priority: `pool-agent` had 35% of all samples, nearly all in that spin lock. The rejoins did the same and had 26%.

**Renewals.** Only TCP racks deferred them. On one host a renewal wakes three threads, so every rack above 64 nodes now spends one renewal in 100 us. A silent node there is
fenced after 1.125 s instead of 1 s, and a grace period takes two intervals.

**Wake-ups.** After a pause of the executor the epoch rose by 13 in 1.6 s instead of 43. The executor spent 55% of its time in `futex_wake`, because each idle core needs an
interrupt that the hypervisor delivers. Waiters that a round does not reach now wake by their own timers.

**Order.** A full round took the rings from the front of the list, which rotated by one each round. Low ids sent their next request before the round ended, so one of them kept
ticking while nodes above 760 got no answer, and it fenced those. With arrival order, the node that ticks waits as long as any other.

**Wrong guess.** I first blamed the new executor's page faults. They were 5% of its samples.

**The bound on wake-ups ruined a busy small rack.** The `tundra` replay on `file` fell to 0.36M of 19.6M lookups/s. A thread that had slept once stopped spinning, a round woke
three of the 32, and the others waited for their timers. A data request now spins for 20 us and yields for 500 us whatever its history, which gave 11.4M and 12.9M. 1745819 gave
9.7M in the same minute.

**One failure is unexplained.** In one whole run of the tests, 121 healthy nodes were fenced in open read sections while the nodes joined, with ticks 100 ms apart. That run had 12%
of steal time and used 488 processor-seconds. Five runs of its seed on the idle machine passed, with at most 2% and about 130, one of them with 66 GB of memory filled.

**Part of the cause.** Renewals became deferred on every back end, but a lease still got its extra 0.5 s only over a network. A deferred lease is two renewals old
before it is replaced, and never newer than the heartbeat. So the heartbeat's 1.125 s never applied, and any node that was 1 s late was reported as being in an
open read section. Large racks now have the same limits on every back end. The failure did not recur before that change either, not even with the 1,000 nodes on 6
cores, so it is unknown whether those nodes were less than 1.125 s late.
