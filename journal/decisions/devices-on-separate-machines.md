# Devices on separate machines

Two questions remained after the runs on one machine, where devices share cores, memory, a kernel and a clock.

1. Do values survive a real loss of power and a replaced machine under load?
2. Do page bandwidth, lookups and commits grow with devices that have their own cores and links?

The answer to the first is yes: no run lost a value or gave a wrong answer. The second stays partly open. Rates grow with the
devices' links, but without a limit on those links both targets were missed, and the runs cannot separate the cause from noise.

All runs used the Debian package of 419514fb, set up as in [the manual](../../docs/devices.md#on-several-machines). The machines
were virtual, with 2 or 4 cores. **The network was a user-space tunnel** with idle round trips of at least 2 ms, which takes about as
much processor time as a device. **The processors vary:** a machine's steal time was between 0 and 70%, and changed within a minute.

## Faults

Four devices had 2 cores each. Three machines recorded `torture` histories of 12 nodes, at about 1,000 value calls a second, and a
fourth was the reference. In runs 1 and 2, each of the three also hashed the files of an image in one container after another.

A power loss dropped all unsynced writes to the rack directory. Except in the first row, the device then also started without its
memory and with a new boot id. A stall is the time in which the rack completed calls at under a tenth of its median rate.
"Redundant" is the time from the fault to `pool.is_redundant`, in a pool of 1 GiB, or 512 MiB in run 3.

| Run | Fault | Stall, s | Redundant, s | Fenced nodes |
|---|---|---|---|---|
| 1 | Power loss that keeps the memory, restart after 1 s | 0.70 | 4.4 | 0 |
| 1 | Power loss | 0.55 | 5.6 | 0 |
| 1 | Partition and power loss, so that no reset arrives | 0.45 | 7.1 | 0 |
| 1 | Partition for 10 s | 0.50 | 4.6 | 0 |
| 1 | The device's packets are lost for 10 s | 0.65 | 6.4 | 0 |
| 1 | Packets to the device are lost for 10 s | 0.35 | 5.4 | 0 |
| 1 | Pause for 8 s | 0.40 | 4.4 | 0 |
| 2 | Partition and power loss of etcd's leader | 0.40 | 5.9 | 0 |
| 2 | The machine is destroyed, and a new one starts under its address 59 s later | 0.40 | 6.0 | 0 |
| 2 | Power loss, and another 1 s after the restart | 0.65, 0.35 | 8.9 | 0 |
| 2 | Power loss, and 3 s into the repair another device is cut off for 4 s | 0.45, 4.25 | 11.1 | The 3 with containers |
| 2 | Two devices are cut off from the other two for 4 s, and nodes reach all | 5.3 | 5.5 | 13 of 15, twice |
| 2 | A device is cut off from all nodes for 8 s | 0.75 | 8.7 | 0 |
| 3 | Power loss of each device in turn, the second behind a partition | 0.45, 0.50, 0.65, 0.60 | 2.3, 5.2, 3.7, 3.0 | 0 |

Every fault of one device met the 2 s and fenced no node. Single calls took longer: in runs 1 and 3, puts had a p99 of 1.0 s and a
maximum of 2.8 s. Such puts also occurred before the first fault.

| Run | Linearizability cases | Verdict of `torture check` |
|---|---|---|
| 1 | 243,103 | Failed with no violation. The final audit never began, because my containers' nodes were still running |
| 2 | 274,104 | Failed with 20 false fences, all from the split, and one audit. That found all 3,427 values and no problem, but 2,943 pages that were not yet evicted after its 20 s. They were gone at the next audit, and nothing leaked |
| 3 | 110,080 | Passed, without containers |

All 68 timed hashes that finished were correct. In run 1, one more exceeded its timeout of 120 s, on the machine with the most steal
time. Hashing 9,442 uncached files took 28 to 99 s, against 4.5 s on loopback.

### The fences

**The split was a defect.** Shard 0 had both copies on one side, so the epoch advanced. Both members of a cut shard answered the
ticker's empty load, while commits waited for the tail inside read sections. My first attempt to repeat it on one machine cut all
devices from each other, which also stops shard 0, and fenced no node in three runs. With only devices 2 and 3 unreachable for their
peers, 419514fb fenced 4, 6 and 5 nodes after 1.45 s. With d0fea97f, which the simulator had prompted meanwhile, three runs fenced none.

**The nodes with containers detached themselves** 2.6 s into the double fault, as `LinkWatchdog` intends, so that their reads
could go to the registry. I first suspected the polls for the shard map. On one machine it happens with and without d0fea97f.

### Repair

An idle pool of 4 GiB with 1 GiB of pages lost one of four devices with 4 cores. It was redundant after 10.4 s, and a checked read
of random pages and keys then passed. One device received 402 MB in 2.6 s: **about 160 MB/s, against a target of 500**. A copy keeps
1 MiB in flight per shard, which suits a rack's round trips and not the tunnel's. The copies began only 4 and 7.5 s after the fault
instead of 2 s. The receiver used more than one core meanwhile, probably to allocate three replicas; this was not profiled.

## Scaling

`remote_load` ran on 12 machines with 36 cores, against devices with 4 cores each: batches of 256 of 500,000 uniform keys with 64-byte values,
or reads of 1 MiB from 1 GiB of pages. Every byte was checked. Each figure is one phase of 5 s. The three phases of a row ran on one
pool, so the device counts did not alternate. A device's busy share includes the tunnel and steal time.

| Load | Link limit | Devices | Threads | Three runs | Device busy | Device sends, MB/s | Clients busy | Ratio of medians |
|---|---|---|---|---|---|---|---|---|
| Pages, MB/s | None | 1 | 48 | 1,050, 986, 952 | 60% | 970 to 1,080 | 28% | |
| | | 4 | 96 | 1,969, 2,169, 2,212 | 51 to 66% | 500 to 600 | 46% | **2.2x**, target 3.2x |
| | 400 Mbit/s | 1 | 12 | 38.6, 40.6, 38.8 | 7% | 41 | 5% | |
| | | 4 | 48 | 120, 112, 115 | 11 to 45% | 26 to 40 | 11% | **3.0x** |
| Lookups, M/s | None | 3 | 192 | 2.60, 2.61, 3.39 | 55 to 71% | 200 to 310 | 49% | |
| | | 8 | 192 | 1.27, 1.69, 2.02 | 30 to 78% | 36 to 97 | 43% | **0.65x**, target 2.2x |
| | 120 Mbit/s | 3 | 48 | 0.053, 0.076, 0.091 | 12 to 54% | 7 to 15 | 9% | |
| | | 8 | 120 | 0.281, 0.130, 0.218 | 14 to 75% | 6 to 15 | 21% | **2.9x** |
| Puts, M/s | None | 3 | 192 | 0.54, 0.63, 0.65 | 53 to 69% | 140 to 195 | 41% | |
| | | 8 | 192 | 0.29, 0.50, 0.37 | 23 to 83% | 11 to 77 | 38% | **0.59x**, target 2.2x |
| | 120 Mbit/s | 3 | 48 | 0.008, 0.022, 0.041 | 12 to 56% | 5 to 14 | 8% | |
| | | 8 | 120 | 0.071, 0.103, 0.084 | 17 to 77% | 5 to 12 | 25% | **3.8x** |

- Without a link limit, the runs do not show that the devices were the limit. One device sent 1 GB/s, and each of four only half of that.
- A batch waits for every device that it touches. One of the eight had 43 to 64% steal time in every unlimited run, and none of the three
  had over 21%. More devices thus make a slow one more likely, and it sets the rate of a fixed number of threads.
- With three devices and no limit, some machines began a phase up to 5 s late, so those sums are too high.
- With a limit, the ratios above 8/3 are noise: the runs of one row differ by up to 5 times, and the threads grew with the devices.

### Earlier attempts

Devices had 2 cores, one of them with about 55% steal time, and 16 machines were clients.

| Devices | Threads | Link limit | Lookups, M/s | Puts, M/s | Pages, MB/s |
|---|---|---|---|---|---|
| 3 | 64, of which 60 were counted | None | 0.36 | 0.13 | 554 |
| 3 | 256 | None | Every machine had a node fenced within 3 s | | |
| 3 | 128 | None | 0.68, 0.28, 0.36 | 0.12, 0.09, 0.16 | 228, 371, 350 |
| 8 | 128 | None | 0.23, 0.20, 0.27 | 0.07, 0.07, 0.07 | |
| 3 | 32 | 120 Mbit/s | 0.027, 0.056, 0.063 | 0.010, 0.015, 0.020 | |
| 8 | 96 | 120 Mbit/s | 0.097, 0.107, 0.124 | 0.038, 0.037, 0.045 | |

The 256 threads all made their first call at once, and no device failed. That fits handshakes inside read sections, which c85feff2
has since removed, but it was not repeated with that change.
