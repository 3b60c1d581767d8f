# Starts of pooled images: folios, idle trees and prefetch

## Problem

A node's first start of a pooled image costs 1.1 to 1.6 times a start on cached local files. No mechanism that copies bytes to the node
during the start can reach 1.0, so the bytes must be there earlier, or stay longer.

## Folios of 2 MiB: not kept

Commit `a20fd144` replays each aligned 2 MiB that a trace covers into one folio, through `MADV_HUGEPAGE` and `MADV_POPULATE_READ`. An
earlier probe had 195 ms against 207, with overlapping ranges. These are medians of 15 alternating first starts on a busy machine:

| Start | MiB in huge folios | ms without, with | Processor ms without, with |
|---|---|---|---|
| 384 MB of scattered ranges, two series | 24 | 352, 353; 250, 248 | 761, 801; 875, 907 |
| PyTorch | Not counted | 1,325, 1,268 | 695, 706 |
| Two libraries read whole, three series | 224 | 118, 119; 107, 104; 99, 115 | 241, 429; 221, 212; 213, 311 |

Few ranges of a real start qualify, and the replay already gets folios of 128 and 256 KiB. Where nearly all qualify, the processor time
was up to 80% higher, and one start took 925 ms. The likely cause is that a virtual machine returns free blocks of 2 MiB to its host, which
must map them again. A machine without a hypervisor may gain.

## Idle trees

The kernel reclaims an idle tree's cached files by itself. But the tree also holds a copy of its metadata, its tables, mounts, the image's
record with its credentials, and on a zero-copy node pins in the pool. So "until memory is short" alone would let idle trees use up
budgets whose exhaustion fails pulls. The first 5 minutes are unchanged. After them a tree stays for up to a day, within limits that
are far below those budgets (`mount/idle_trees.cc`).

## Prefetch

`rackpool prefetch` mounts the image and replays the whole trace, candidates included, without a withheld sample. It marks the layers as
not cold, since the next container's lack of misses says nothing about the trace. PyTorch then started in 0.9 times its time on local
files (three runs, overlapping ranges). Reads outside the trace still miss. Caching the whole image would remove those, but would put a copy
of it on every node.
