# Leases on a slow network

## Problem

On separate machines, every run of 1,000 nodes below about 35,000 packets a second had collapsed with
some 2,000 false fences, and one that passed was a repeat on a faster host (see
[thousand-nodes-over-tcp.md](thousand-nodes-over-tcp.md)). The host's speed could not be chosen, so no
fix could be told from luck.

`bench/network/slow_network.py` reproduces it on one machine: two network namespaces, and a token bucket
that charges each packet 5,000 bytes. At 24,000 packets a second, the rate of the slowest host, the
first run had 2,825 false fences. A preloaded library then counted each thread's sends in shared memory,
beside the bucket's queue length.

- The queue stood at 2,500 to 4,500 packets, or 110 to 200 ms a round trip. A section of a dozen round
  trips then outlasts the lease.
- Clients still made 6,000 to 7,000 round trips a second. **The pacing was saturated:** 2,000 threads, a
  pause of at most 0.9 s, three round trips a call. With their acknowledgements, the reclaimers and the
  leases' 20,000, that is the 35,000 packets below which every run had failed. I had blamed the leases alone.
- Backup scans sent 15 to 37 MB a second, about 400 scans. Their random delay of 125 to 500 ms is shorter than
  one scan and revocation on such a link, so all delays ended. Each fence was reported 20 to 25 times.

## Steps

1,000 nodes at 24,000 packets a second, a quarter cut off twice. Each row adds to those above it, and is one
run unless it has several figures. "Dips" halves the rate for 2 s in every 5; "overload" offers 20M lookups
and 2M updates a second.

| Change | Run | False fences | Slowest recovery | Other |
|---|---|---|---|---|
| None | Steady | 2,825 | 29.5 s | Fences of 3 s; 372 lookups/s |
| Renewals every 250 ms under congestion; one pause for each call, cubic, random, up to 4 s | Steady | 4 | 2,273 ms | 1,095 lookups/s. One storm of backup scans, which caused both |
| A backup scan is claimed by compare-exchange; the delay estimate falls four times more slowly; two round trips fewer in the fencer | Steady | 0 | 1,571 ms | An erase of a hot key took 24 s: it paused fully before each retry |
| Retries pause for 200 ms at most | Dips | 130 | 1,155 ms | Most came after the schedule had left the link at the low rate, a defect of the script |
| | Overload | 0 | 1,716 ms | The checker reported 71; see below |
| A gap between ticks counts a quarter of the deadline | Steady | 0 | 1,688 ms | |
| | Dips | 5, 2 | 1,049, 1,125 ms | |
| | Overload | 0, 0 | 1,617, 1,746 ms | |
| | 200 nodes at 4,800 | Not extracted | **2,762, 2,450 ms** | Late fences too. The pause was scaled down by the thread count, and saturated again |
| | 32 nodes x 32 threads at 8,000 | 0, 0 | 1,900, 1,712 ms | |
| Pacing starts at 5 ms of delay, not 10, and saturates at 25, not 40. Smaller racks go on to 45 | Dips | 0 | 1,111 ms | |
| | Overload | 0 | 1,336 ms | The same throughput: any standing queue keeps the link busy |
| | 200 nodes at 4,800 | 0 | 1,145 ms | |
| | 32 nodes x 32 threads at 8,000 | 0 | 1,429 ms | |

The ticking node keeps its rate, because each step of a fence waits for a tick. So does a node whose open
section holds its record back.

Not built: one lease connection for all nodes of a machine. It helps only where many nodes share a machine,
which is this test and no real rack.

## What the simulator found

Its links now report a queueing delay in a third of the remote seeds, and 160 nodes reach the paced renewals.

- **A stall of the whole machine fenced healthy nodes**, in 4 of 120 seeds. The guard against that was a
  minimum lag in ticks, which a paced record always exceeds. My first fix, a prompt renewal after a late one, is
  needed but left 26 of 1,013: the scan comes before any renewal. The scanner's clock now counts a gap between
  ticks as a quarter of the deadline at most. That one rule replaces the minimum lag and the second, shorter
  history that had been added for slow ticks.
- **A paced waiter slept through its own timeout** instead of taking over a stalled load, and a loader paused
  under its lock for each page that it displaced (6 of 1,500). Both pauses are bounded now, and 4,000 seeds pass.

## A defect of the checker

The 71 false fences had no fence in any log. They were orderly departures: a client finishes up to eight
calls after the command to leave, which now took 13 s, and the command excuses a revocation for only five
leases. A node now also records the moment at which it leaves, after its last call.

## The first touch of a page

On saturated cores, 1,000 nodes on the mapped file had 1,300 false fences while the kernel first touched the
pool's huge pages, and only `torture` and `replay` populated their pools. A first touch also blocks an event
loop of the pool process. Every pool that `up` or `pool` creates in memory is now populated. That commits
memory that they had already required to be available, and takes about 3 s of a core for each GiB on this virtual
machine. Populating in the background was rejected, because it would leave the same lock in the first seconds.

## A round trip for each downloaded piece

On 32 machines, a cold start of a 158 MB image took 23 s, and one of 512 MB had taken 39 s. I had blamed the six round
trips of a page store. The download thread reported its progress to the load lock for each 16 KiB that it received, and each
report is a round trip. It now reports 32 times in a stall timeout at most. With 3 ms injected into each round trip on one machine,
three alternating cold starts took 12.1, 12.1 and 11.9 s before, and 5.1, 5.1 and 5.0 s after.

## Separate machines

The flags and fault schedules of [the summary below](#summary-of-the-runs-before-the-release-at-6075d56). These are all the runs, in order. The two commits
differ in the download's progress reports and in how the revocation handler is installed; neither affects a checked history over TCP.

| Commit | Run | Packets/s, steal | False fences | Slowest fence, recovery | Result |
|---|---|---|---|---|---|
| `cb93f7b` | 1,000 nodes | 38,700, 1% | 0 | 1,217, 1,296 ms | Passed |
| | Overload | 35,400, 1% | 0 | 912, 1,014 ms | Passed, for the first time |
| | 32 nodes | Not extracted | 0 | 930, 1,052 ms | Incomplete. My script restarted the pool process before the killed one had exited, and did not retry, so there was no final audit |
| | 32 nodes | 18,400, 17% | 0 | 1,076, 1,220 ms | Passed |
| | Containers | | 0 | | Cold start 23.1 to 23.4 s; hashing 85 to 117 s |
| `5442302` | 1,000 nodes | 18,900, 34% | **44** | 886, 1,112 ms | **Failed** |
| | Overload | 22,500, 28% | 0 | 883, 1,109 ms | Passed. Such a host had given 1,392 to 2,093 |
| | 32 nodes | 15,900, 23% | 0 | 1,441, 1,555 ms | Passed |
| | Containers | | 0 | | Cold start 10.8 to 11.6 s; hashing 92 to 162 s |

The failed run was not repeated. Its 44 fences fell between 16 and 18 s after the start, long before the first partition, on
nodes of 16 machines. Steal time was 42 to 44%, the three-second averages fell to 11,800 and 12,800 packets a second, and
ticks took about 200 ms. The rack then recovered by itself, which it never had before.

**Tried for it, and rejected:** doubling every pause above 45 ms of delay, with an estimate that follows quickly above 40 ms. Old and
new ran side by side on one machine, at about 10% steal.

| Packets/s, and in dips | Old | New |
|---|---|---|
| 18,000 and 9,000 | About 10 false fences; slowest fence **2,266 ms** | None; slowest fence **2,550 ms** |
| 22,000 and 10,500, twice | Passed both; slowest recovery 1,343 and 1,299 ms | 1 false fence in each; slowest recovery **2,877** and 1,930 ms |

At 9,000 the leases alone fill the link, so no pacing of calls can help. A longer renewal interval would use up the sections' share of the
deadline. What is left is fewer packets for each lease: half of them are bare acknowledgements, and the nodes of one machine could share a connection.

The independent check of `5442302` then failed both runs of `slow_network.py`, with 1 and 2 false fences (see
[torture-findings.md](../bugs/torture-findings.md)), so the passes in the table of steps were not the whole distribution. Not tried: a paced record is
already up to 0.5 s old when its node fails, and fences come after about 0.9 s. Adding the pacing's share to the deadline would give that
time back to sections, but costs a tick more where ticks are slow, which is where fences are already late.

## Idle cost

The benchmark of the final code gave 3.31 cores for 1,000 idle daemons, against 1.77 before. Alternating runs gave 3.33, 3.67 and 1.91 for the old
code, and 6.71, 2.11 and 1.97 for the new, so the machine's noise exceeds any difference. `up` took 3.5 to 4.1 s before and 4.8 to 7.8 s after, with its 8 GiB populated.

## Using the slack

This part was measured with append-only segments and atomic publishes in the load. `slow_network.py` ran on 8-core virtual machines, whose
cores it nearly saturates. A preloaded library again counted each thread's round trips.

**First design: one later deadline.** Large racks renewed at a fixed 250 µs per node, and a record expired at 1.4 s instead of 1 s.

| Run | False fences | Slowest fence, rollback (ms) | Result |
|---|---|---|---|
| Defaults, on a busy 32-core machine | 0 | 1,625, **7,166** | Failed: the rollback took round trips for each segment. It was then batched |
| Defaults | **29** | 1,385, 1,713 | Failed, with a call of 20 s too |
| Defaults | 0 | 1,460, **2,112** | Failed |
| Defaults, traced | 0 | 1,360, 1,622 | Passed |
| Defaults, traced | 0 | 1,542, **2,672** | Failed |
| Defaults | 0 | 1,591, 1,998 | Passed |
| Defaults, traced | 0 | 1,568, 1,764 | Passed |
| Defaults | 0 | 1,564, **2,034** | Failed |
| Dips to 12,000 | 0 | **2,044**, **3,851** | Failed |
| 200 nodes at 4,800, three times | 0 | **2,292**, **5,185**; **2,015**, **4,346**; 1,961, **3,907** | Failed |

A later deadline for everybody only moved the failure to the rollback. The fixed rate was wrong too: 200 nodes on a slow link need the
renewals to give way. The trace showed a standing queue of 20 ms, and a rollback that read 6 to 14 MB.

**Second design.** These were made together, and not measured apart, except where a figure is given.

- **Two deadlines.** A record also holds the node's latest epoch. A silent node expires by that at 1.125 s, and a node that renews by its
  oldest section at 1.5 s. Failures of many nodes need the slack for the rollback; slow sections need it for themselves. Grace periods ignore the new word.
- **Pacing saturates at 15 ms of delay, not 25.** The agents' round trips fell from about 20 to 10 ms, at the same throughput.
- **The sparse encoding had silently stopped working for the index,** whose empty words now depend on their position. It knows that pattern now.
- **Only the attaching connection is probed every 3 s.** The pool process holds about 7,000, and most are idle.
- Renewals slow down under congestion again, in racks of more than 64 nodes.

Rejected on paper: holding a renewal's response until just before the next request, so that the request carries its acknowledgement. That
moves the bare acknowledgement to the other direction and saves no packet.

The deadlines then held in all runs, which exposed two defects of batch lookups. A batch that meets atomic publishes repeats until two passes agree.

| Runs | Result | Cause |
|---|---|---|
| Defaults twice, dips, 200 nodes | All four failed with calls of over 20 s; one had 4 false fences. Slowest rollback 1,579 ms | Each pass paused for seconds, so no two agreed |
| Defaults, 4 runs | 3 passed. In one, no deadline check was exercised | Probably the script itself got no processor, so its partitions were shorter than a lease. A later run showed one of 3 s instead of 8 s |
| Defaults, 6 runs of `9cfec58` | All passed; slowest rollback 1,381 ms. Two more were stopped unfinished for the next fix | |
| Separate machines, 2 runs of `9cfec58` | **1 false fence each**; slowest rollback 994 and 1,128 ms | A batch pauses atomic publishes for two epochs from its section's epoch. Nodes of a large rack differ by more, and the section's epoch ages, so the passes never ended. Inferred from the first run's history |

**With both fixed** (`fd1314e`), `slow_network.py` with its defaults ran ten times in a row on each of three machines. All 30 runs passed.

| Machine | Slowest fence/rollback of each run, in ms |
|---|---|
| 1 | 1198/1295, 1250/1406, 1129/1219, 1145/1240, 1224/1326, 1210/1541, 1137/1254, 1171/1275, 1160/1262, 1079/1193 |
| 2 | 1317/1557, 1188/1273, 1255/1399, 1369/1578, 1064/1202, 1116/1216, 1272/1405, 1408/1415, 1153/1255, 1047/1174 |
| 3 | 1113/1270, 1198/1365, 1171/1304, 1153/1304, 1123/1249, 1210/1339, 1169/1275, 1195/1276, 1157/1305, 1182/1299 |

These are all other runs of that code.

| Run | Segments/s into the pool's machine, steal | False fences | Slowest fence, rollback (ms) | Result |
|---|---|---|---|---|
| Separate machines | 43,400, 11% | 0 | 1,102, 1,188 | Passed |
| Separate machines | 46,700, 10% | 0 | 960, 1,254 | Passed |
| Separate machines | 45,200, 11% | 0 | 976, 1,115 | Passed |
| Separate machines, overload | 50,400, 7% | **52** | 1,055, 1,191 | **Failed**, with 26 records of calls over 20 s |
| 200 nodes at 4,800 | | 0 | 1,017, 1,087 | Passed |
| 32 nodes x 32 threads at 8,000 | | 0 | 1,141, 1,272 | Passed |
| Dips to 12,000, twice | | **2**, **5** | 991, 1,068; 1,264, 1,271 | **Failed** |

The overload run had passed with the slab heap and the earlier load, so this is a regression, and it is not fixed. Its median load from a view rose to 150 ms, and
the victims were in open sections. So the pacing was saturated. Two causes are likely, and neither is confirmed: a contended commit retries after 200 ms at most,
and 1,000 writers need about 3,000 segments where this pool has 2,048, which showed as 104 refusals. One run with dips exercised only 250 of its 500 fences, as did two of the first design.

## Containers on separate machines

At `5442302`, 32 nodes on the same machines ran `rackpool run` at once on a cold image of 158 MB (58 MB compressed, 9,442 files in `/usr`), through
`bench/machines/containers.py`. The registry sent 1.0005 times the image. The cold start took 10.8 to 11.6 s, and a second start 103 to 361 ms. Each container then
hashed every file correctly in 92 to 162 s, while two machines were cut off for 6 s. Only those two were fenced.

The checked history of 32 nodes used `--pool-size 512MiB --pool-file FILE` and `--threads 6 --operations-per-s 4000 --bulk-lookups-per-s 50000
--bulk-updates-per-s 500 --bulk-keys 20000`. Its faults were two-way and both one-way partitions, a quarter cut off, 50 to 100 ms of delay, 10% loss, a pause, a power loss,
clocks stepped by +3 h and -2 days, a killed pool process and a replaced machine. "Overload" adds `--bulk-keys 100000 --bulk-lookups-per-s 20e6
--bulk-updates-per-s 2e6` to the flags for 1,000 nodes.

## Where an overloaded rack's round trips go

These are all runs of 6075d56 that were made for this section. A preloaded library took the stack of one `send` in 32.
`slow_network.py` ran on 8-core virtual machines, and the separate machines were as above.

| Run | False fences | Slowest fence, rollback (ms) | Result |
|---|---|---|---|
| `slow_network.py` | 0 | 1,133, 1,261 | Passed |
| The same with dips to 12,000 | 0 | 1,239, 1,750 | Passed |
| The same with overload | **124** | Not exercised | **Failed**. The load average was 450, and the nodes did not leave in time |
| Separate machines, overload; 64,000 segments/s, 3% steal | **7** | 1,190, 1,317 | **Failed**, with two puts of 24 s |

In the last run, 16 nodes were fenced in open sections, all after the first partition. It completed 774 updates a second, with these round trips:

| Purpose | A second | Paced |
|---|---|---|
| Claiming a segment, half of it on tails that other nodes had taken since the sample | 4,600 | No |
| Leases | 3,700 | At their minimum |
| Sealing, of which about 1,500 closed a segment | 3,600 | No |
| Commits | 2,900 | Yes |
| Cleaning: about 100 before the first partition, and up to 5,000 after it | 1,800 | Up to 1 s |
| All else, with 900 for lookups | 3,900 | Mostly |

So the first of the two earlier guesses, retries of contended commits, explains little. A paced node writes about once a second, and its
segment was closed after 64 ms. Nearly every put therefore claimed one, with one or two samples of 28 KiB. Once few segments were
free, each claim also woke the node's cleaner. Together they took up to 2,200 samples, or 63 MB, a second.

**Change.** In a remote rack of more than 64 nodes, an idle value segment stays open for three leases, unless an allocation
waits somewhere or the pool has too few segments. Its saved values are sealed as before. By the table, that should remove up to 7,900 of the
20,500 round trips.

[large-rack-campaigns.md](large-rack-campaigns.md) has the runs of this change at 1,000 nodes.

## Summary of the runs before the release at 6075d56

Two tests cut off a quarter of 1,000 nodes twice, first in both directions and then in one, and
check the history of all calls. Both use TLS, adversarial caches, `--index-capacity 300000`,
`--tick-interval 100ms`, a 4 GiB pool and `--operations-per-s 2000`.

| | `bench/network/slow_network.py` | Separate machines |
|---|---|---|
| Hardware | One 8-core virtual machine, with a link of 24,000 packets a second | An 8-core virtual machine for the pool and 32 of 2 cores, joined by a user-space tunnel with 3 ms a round trip |
| Runs that passed every check, with no healthy node fenced | 30 of 30 | 3 of 3 |
| A run's slowest fence: median; worst | 1,171 ms; 1,408 ms | 976 ms; 1,102 ms |
| A run's slowest rollback: median; worst | 1,286 ms; 1,578 ms | 1,188 ms; 1,254 ms |

Both times count from the failure.

- A sudden slowdown can fence the few nodes that are in a long section. With the packet rate halved for 2 s in every 5 s,
  two runs of `slow_network.py` fenced 2 and 5 of 1,000 healthy nodes.
- Pacing cannot absorb an extreme overload. With 20M lookups and 2M updates a second offered to the separate machines,
  one run fenced 52 healthy nodes, and some calls took over 20 s. No answer was wrong.
