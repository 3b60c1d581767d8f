# Bounding what a read section waits for

## Problem

[large-rack-campaigns.md](large-rack-campaigns.md) left false fences at 1,000 nodes, and four failed seeds. The fences on separate
machines hit a `get_batch` that repeated without bound inside its caller's section. P2 forbids ending a section that holds a reference.

## Changes

The first seven rows were written by a second reader, from the commits. An earlier series of runs of these commits was
interrupted, and its results were not recorded. Nor were the options that their author tried.

| Commit | Change | Fails without it |
|---|---|---|
| `cfae0d0` | Each attempt renews a section that holds no view. With a view, retries time out after 125 ms. Long batches and chains of markers take several sections | All seven `SectionLimit` tests |
| `77de411` | An abandoned cleaning compares the generation at its claim, not that of its sample | Its test, and seed 180342025 |
| `0e924e3` | About eight nodes of a large remote rack renew on each tick, to notice a failed ticker | Seed 170060989 only |
| `caddc91` | No pause under a load lock, for seed 170010186 | Not checked |
| `95f24a0` | The lease thread does not allocate | Its two tests |
| `4501a8c` | A ticker with a stuck reader hands the ticks over | Its test, but not its seed |
| `89d7aee` | An allocation's waits share one timeout | Nothing did: its seed passed. It has a test now |
| `bc41d11` | Markers are replaced inside a section again | A new rule of the block checker, in 3 of 1,200 seeds |
| `3828133` | The overdue ticker waits longer than any other node, and only once | Seed 210042609, and both `Ticker` tests |
| `b49f9f2` | A join maps the program's code | `PageFaultTest` |

## What the second reading found

**Markers outside a section.** `cfae0d0` moved the settling of markers out of the sections of cleaners and batches. A thread could then stall
between reading a descriptor and its compare-exchange without being fenced. After 2^25 transactions the same marker can recur, and the
thread would restore an old word. No run showed that. A cleaner now settles one marker in each section. Audits and the recovery of
descriptors have never had a section, and still rely on the serial number alone.

**The ticker did not hand over.** It waited for the longest takeover delay, but other nodes see a tick up to an interval late. In seed
210042609 it won each takeover itself, ticked at a fifth of the rate, and fenced itself later than it would have before `4501a8c`.
The test had checked only that node 0 was not ticking at one instant. It now requires another node to tick, in 32 seeds.

**The first use of a code page.** Runs 6 and 7 of `bc41d11` below fenced 24 and 37 nodes in open sections, 4 to 6 s after the first join.

- 205 and 152 calls stalled for up to 2.4 s, in many processes, and ended within 0.25 s of each other.
- 193 and 147 of them were the first call of their kind in their process. Other nodes completed about 600 reads in the stall's last second.
- A fence closes the sockets, but did not end these calls. So they did not wait for the network, which I had assumed first.
- I then suspected the compaction of huge pages, but the machine had used none.

That fits faults on a page of the program's file, whose lock all its processes share. This is inferred: four runs with sampled kernel stacks
passed, and showed waits in `filemap_fault` only in one pool process. A copy of files onto the machine coincided with run 7, but not with run 6.
A join and the pool process now populate their code, which takes 1.6 ms under `strace`. `mlock` would also prevent eviction, but needs a privilege.

Not changed: standby tickers are chosen among the configured nodes, so a rack that runs a tenth of them often has none.

## Seeds

The four seeds pass as drawn, and also with the device forced to native and to simulated. My first way of forcing it kept a TCP link's
queueing delay on the native device, which no seed draws. 170000643 then exceeded its step limit, which I did not examine.

| Commit | Seeds | Failures |
|---|---|---|
| `bc41d11` | 300,000; 40,000 with `--features native`; 3,000 with `--node-count 100` | 210042609; none; none |
| `3828133` | 150,000; 150,000 with `--features stuck_reader remote` | None |

## Runs at 1,000 nodes

These are all the recorded runs, with the slowest fence and rollback in ms. `bc41d11`, `3828133` and `b49f9f2` were measured before a rebase,
and the last with the rejected change to claims of [segment-targets.md](segment-targets.md), which TCP nodes do not execute.

Each row of `slow_network.py` is one series with its defaults, on an 8-core virtual machine.

| Commit | Runs |
|---|---|
| `89d7aee` | 1158/1389, 1231/1400, 1274/1434, 1230/1379, 1236/1586, 1149/1276, 1317/1468, 1193/1343, 1276/1472, 1177/1298 |
| `bc41d11` | 1279/1444, 1254/1410, 1211/1411, 1098/1236, 1223/1396, **24 false fences**, **37 false fences**, 1183/1289, 1332/1585, 1235/1421 |
| The same with sampled stacks, on four machines | 1235/1446, 1232/1334, 1191/1300, 1179/1273. The last exercised only 250 of its 500 fences |
| `b49f9f2` | 1222/1423, 1458/1614, 1152/1257, 1260/1378, 1216/1424, 1275/1514, 1231/1335, 1243/1456, 1170/1273, 1179/1333 |
| `b49f9f2` | 1137/1211, 1191/1303, 1317/1493, 1248/1485, 1218/1307, 1425/1594, 1147/1253, 1195/1319, 1131/1225, 1139/1255 |
| `b49f9f2` | 1213/1386, 1183/1291, 1360/1365, 1431/1660, 1180/1337, 1304/1440, 1423/1651, 1110/1241, 1118/1216, 1139/1221 |
| `8a89424` | 1414/1615, 1240/1416, 1208/1411, 1270/1386 |
| `8a89424` | 1165/1329, 1254/1316, 1270/1427, 1139/1251 |
| `8a89424` | **1 false fence, and deadlines not exercised**, 1154/1333, 1210/1339, 1141/1326 |

That last failure is not fixed. It was the first run on a new machine, whose nodes took about 44 s to join instead of 12 to 15. The script fell behind its
schedule, so its partitions lasted 0.5 and 0.8 s instead of 8. A node that they had cut off then missed its first deadline while it rejoined,
0.3 s before its join returned. I did not establish why. `8a89424` differs from `b49f9f2` mainly in the takeover of loads.

On separate machines, the flags and faults were those of [large-rack-campaigns.md](large-rack-campaigns.md). All six passed, with 500 fences each.

| Commit | Runs, with segments/s into the pool's machine and its steal time |
|---|---|
| `89d7aee` | 1029/1131 (112,000, 1%), 998/1085 (113,000, 1%), 1037/1166 (104,000, 4%) |
| `b49f9f2` | 1067/1168 (68,000, 3%), 1002/1105 (72,000, 2%), 1056/1125 (75,000, 5%) |

By my mistake, a benchmark of claims shared the pool's machine with the first run of `b49f9f2` and the start of the second. Dips and overload were not run.
