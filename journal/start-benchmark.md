# The start benchmark

## Problem

The headline figure timed `PageReader`, which no container calls. The container benchmarks started
Python, which reads 13 MB. A container that read 384 MB through the FUSE tree took 8.0x the time of cached
local files (7.6x to 8.5x in three runs), and nothing showed it.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a start end? | The container prints the monotonic clock after its last read | The command's exit adds runc's teardown to both sides, which lowers the ratio |
| What does the limit include? | runc with the same settings, on a new overlay whose mount is not timed | One long-lived overlay has cached entries that no new container has |
| How are the bytes checked? | A digest of all of them must equal that of the same reads on local files | |
| How do 32 nodes supply hundreds of first starts? | Each node removes the image after its start. A start counts only if the node then served its working set | Trusting `remove`: with the FUSE tree, only 25 of 145 starts passed that check |
| When does the limit run under load? | In a phase of its own, beside the same index load | At the same time as the rack. The untuned EROFS mounts saturated the cores, the limit's p99 rose to 3.8 s, and a p99 of 7.4 s looked like 1.97x |
| What does the second image read? | The first image's ranges that lie in shared layers | Subtracting the bytes of its own layers, which is an estimate and not a measurement |

## The virtual machine's memory

The first result for processor time was 12x the limit. Two thirds of it was the host allocating pages
that the guest had never used. The limit allocates no page cache, so only RackPool paid. A machine that
has run for a while has no such pages, so `--touch-memory` uses them once beforehand.

## Checking the EROFS generator

500 random layers, with directories, link targets and attributes that end within two bytes of a block
boundary, passed `fsck.erofs` and read back through a real mount.

## The first full result

At a79cfd0 the p99 under load was 3.53x, 5.37x and 7.38x the limit in three runs of 20 s. One run of 9 s
during tuning had given 2.7x. A first start on an idle rack was 1.73x on 15 nodes that had never served an
image, against 1.27x during tuning, which reused two nodes. The difference was not profiled. The likely cause
is what a node does only once: opening its store, mounting FUSE and starting its helper processes.

Under load the median is already 3x the limit. A start costs 1.27 processor seconds, so 11.1 starts/s take
14 of the 32 cores, beside the index load and the removal of each image.
