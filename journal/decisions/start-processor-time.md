# The processor time of a first start

## Problem

The p99 of first starts under load was 2.41x the limit without steal time, and up to 6.18x with it
([start-benchmark.md](start-benchmark.md)). One machine stands for the rack: 11.1 starts/s of 1.7 processor
seconds take 19 of its 32 virtual cores, and the index load 7.5 to 10. The arrivals have bursts of 11 in half
a second, which need more than the machine has. So the slowest starts wait for processors.

## Method

Settings were switched inside one running rack of 32 nodes, on Linux 6.18 with almost no steal time. Each got
the same 5 s of the benchmark's arrivals, with two of its bursts, beside the index load and without faults.
Each cell lists all series, which come from two racks. The limit's median was 245 and 231 ms, and its slowest
start took 296 and 308 ms. Processor time includes the removal of the image.

## Gains, each by itself

| Setting | Median, ms | Second slowest, ms | Processor seconds | Thousand context switches |
|---|---|---|---|---|
| Before | 587, 593 | 858, 780 | 1.71, 1.70 | 12.5, 12.6 |
| **All changes** | 468, 495, 493, 514 | 620, 710, 648, 668 | 1.39, 1.53, 1.46, 1.52 | 4.4 to 4.6 |
| All but the metadata device | 704, 703 | 956, 1,023 | 1.65, 1.68 | 11.6, 11.6 |
| All but one read for each window | 636, 608 | 860, 856 | 1.68, 1.65 | 6.7, 6.8 |
| All, with 16 replay threads and 16 FUSE workers instead of 4 and 4 | 563, 547 | 738, 736 | 1.66, 1.58 | 6.3, 6.3 |

Fewer threads had lost [earlier](start-traces.md), because each slept for every metadata block and every part
of a range. They win only once those sleeps are gone. Over TCP the workers wait for round trips, so their
limit stays.

**The metadata device.** EROFS reads inodes and directories one block at a time: 2,700 of a start's 11,500
requests. It refuses a file on tmpfs as its image, but takes one as an extra device. The node serves a second
view of each layer, whose superblock maps the metadata blocks to that device, so no stored table changes.

- The table file cannot be the device, because a device cannot start at block 0 of the image.
- The copy is unreclaimable, so a node's devices have a budget of 1/64 of the memory, or of its cgroup's
  limit if that is lower. The first version ignored the cgroup: a host of 512 GiB would have let the devices
  fill a limit of 8 GiB, and killing the node frees none of them.
- The copy delays the mount. On one thread for each layer it took about 13 ms (20 and 21 against 7, on a
  machine with much steal time), so each layer is now copied in parts of 1 MiB on four threads.
- The first version read the image with the kernel's read-ahead, which continues into file contents. A mount
  could then have waited for a registry.

**One read for each window.** Only the kernel's own read-ahead allocates large folios. `sendfile` got them by
reading every part, which slept for each, and ended a range with 256 KiB of single pages. The replay now reads
one byte of the page that triggers the next window, and asks `cachestat` how far that window reaches. Without
`cachestat` it requests single pages.

Its first test compared a start's served and replayed bytes. On shared cores they differed in 3 of 198 runs,
by 1 to 12 blocks. Ranges that are sent straight to the prefetch process were read
exactly in all 440 runs, with random and adjacent ones among them, so the test now does that.

The first test was wrong: it assumed that the shell stays in the page cache, which the kernel may reclaim. With
4 of the shell's pages dropped on the replaying node, that node served 4 blocks more than it replayed. Dropped on
the recording node, they entered the trace, and the replaying node, which had them, served 4 fewer. Each held
in 6 of 6 runs, and the failures had both signs too. All 400 runs on busy cores passed while `/proc/vmstat` showed no
reclaim. The three failures have no such record, so reclaim is their likely cause, not a proven one.

## In the whole benchmark

d583857 ran alternately without and with these changes, which end at f6d35df, on one virtual machine with
Linux 6.18. Each run had 333 starts, with faults. No run was repeated or omitted, but there was time for only
two idle series of each. The published figures name f6d35df, which also has a few later commits of other areas.

| Version | Median | p99 | Local p99 | Ratio of p99 | Steal time | Idle first start | Idle second start |
|---|---|---|---|---|---|---|---|
| Before | 466 ms | 754 ms | 318 ms | 2.37x | 2.32 s | 257 ms, 1.27x | 1.15x |
| After | 391 ms | 534 ms | 318 ms | 1.68x | 1.21 s | 274 ms, 1.38x | 1.10x |
| Before | 549 ms | 985 ms | 314 ms | 3.14x | 9.00 s | 265 ms, 1.30x | 1.10x |
| After | 445 ms | 702 ms | 309 ms | 2.27x | 10.69 s | | |
| Before | 586 ms | 900 ms | 312 ms | 2.88x | 9.85 s | | |
| After | 440 ms | 657 ms | 305 ms | 2.15x | 4.73 s | 250 ms, 1.29x | 1.08x |

The median ratio fell from 2.88x to 2.15x, and still follows the steal time. The slowest 1% had 8 to 9 arrivals
within 0.25 s, and the median start 6.

The price is an idle first start that is probably slower: 1.34x against 1.29x here, and 256 to 269 ms against
234 and 254 in the series above. Idle cores had hidden the metadata requests, whereas the mount waits for the
copy. The p99 is the main number, so the trade was accepted.

## Tried without a gain

| Setting | Median, ms | Second slowest, ms |
|---|---|---|
| Freeing the caches of unmounted layers in parallel, as the code does. The other rows with the changes free them one at a time | 498, 512 | 643, 661 |
| 3 threads and 3 workers; 2 and 2 | 559; 619 | 741; 795 |
| No spinning before `poll` | 548, 548 | 722, 713 |
| Spinning without `sched_yield` | 538, 494 | 715, 673 |
| Workers in `SCHED_FIFO`, spinning 0 and 20 us | 546, 540 | 799, 799 |
| Workers with a slice of 100 us, without spinning | 503 | 676 |
| The node's scheduling group at nice -10; the replay's too | 552; 552 | 853; 1,208 |
| No lookups ahead in the container's overlay | 575 | 770 |

The wrong guess was that misses wait for a worker to be scheduled. Priority only moves the wait to runc.

A second series tried two spinning workers, waking a worker for 64 KiB, 16 open ranges, smaller table buffers,
unpopulated table mappings and other thread counts. Its host withheld 30 to 175 processor seconds during each
setting, and the unchanged code had medians of 1.0 to 5.3 s, so it decides nothing.

## What remains

| Mean of a step, ms | Limit under load | Idle first start | Under load |
|---|---|---|---|
| The command, tables and mounts | | 35 | 88 |
| runc | 56 | 68 | 98 |
| The common 346 MB | 162 | 101 | 160 |
| The differing 38 MB | 19 | 60 | 137 |

The replayed bytes now cost the container nothing. Half of the excess is its own misses, one after another.

| Processor time under load | ms |
|---|---|
| FUSE workers, of which 180 are the two copies and the checksum | 420 |
| The replay, the mounts and the unmounts: mostly allocating and freeing pages | 380 |
| The container | 200 |
| The commands, and the lookups in the container's overlay | 190 |
| The node's other threads: mostly tables | 120 |

A new trace also holds the differing tenth of the start that recorded it: 413 MB are replayed for the common
346 MB. Sampling removes 1/61 of that excess every 10 s at most, so no benchmark sees a settled trace. Faster
sampling would slow the starts that sample, and was not tried.
