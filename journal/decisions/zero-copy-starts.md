# Zero-copy starts that read only what the container reads

Each node verified, flushed and compared every layer whole before its first start, under one mutex, and gave the device mapper a
target for each 64 KiB page and each file's end. The goal was 1.15 times a start on cached local files, for any size of image.
The work on the image's contents is gone. The goal is missed: the kernel alone needs 1.59 times ("The floor", at the end).

## Proving that a published range is still valid

One node verifies a layer and publishes a range for each segment. Another node must know that its pin came before any reuse.

| Option | Result |
|---|---|
| Pin, then reread the generation and the cleaner's claim | Wrong: `TRUST_ZERO_CLAIM` in `models/extents.pml`. Cleaner A passes its last check and pauses. B overtakes it, sees the pin, gives up and clears the claim. The node maps the range, and A retires the segment |
| Pin, then look up one page of the segment | Proves that the pin came in time, as it does for a single page. But the same page can return to the same offset with other neighbours |
| Pin, look up one page, then read the generation | Chosen. The last two steps cannot be swapped |

A 64-bit counter for each segment needs a larger control region, and so a migration of a device that containers map. But a page
segment does not use its word of tenants, and every release resets that word when it opens the segment. It now holds 39 more random
bits. Two uses of a segment are then confused with probability 2^-64, no counter is shared, and the pool format is unchanged. A
segment that a node of 0.1 opens has only the 25 old bits.

## Extents

Consecutive pages are never adjacent, because each has a header of 4 KiB. So no placement reduces the targets of a plain EROFS
image. Instead, the verifying node rewrites the metadata with chunk-based inodes, which hold a block number for each 4 KiB, and
stores it in the pool. The device has one target for each segment and each 64 KiB of metadata: 1,970 for 6 GB, where pages alone
would be 92,000. Chunks of 64 KiB would need a padded copy of each file's whole last page.

## The background flush

It must use the `fsdax` addresses, and so must map each page. A DAX fault maps 4 KiB. Flushing 6.5 GB after a node's start took
9.8 billion instructions, or 6,200 for each page, of which 64 are flushes. The estimate of 2% of a core for each GB/s of loads had
counted only the flushes. Mappings of 2 MiB would remove most of the rest, but are unsafe (`zero-copy-leaks.md`).

## First results

These come from `bench/starts/zero_copy.py`: Linux 7.3 on **one emulated core** whose clock counts 1 ns for each instruction. They
omit the cost of memory and of flushes, and count all parallel work as delay. KVM could not boot the guest. Each container reads
384 MB, most of it through `mmap`. The images have 0.6 GB in 4 layers and 6 GB in 18. Each figure is the median of three starts.

| Start | 0.6 GB | 6 GB |
|---|---|---|
| runc on cached local files | 0.68 s | |
| `rackpool run`, first on the node | 1.24 s (1.83x) | 1.49 s (2.20x) |
| The same, after the idle timeout (set to 10 s) has unmounted it | 1.22 s | 1.37 s |
| The same, second start | 1.12 s (1.65x) | 1.14 s |
| containerd with overlayfs, cached | 0.76 s | |
| containerd, pull and first start | 1.32 s (1.74x) | 1.64 s (2.16x) |
| containerd, first start after the pull | 1.26 s (1.66x) | 1.35 s (1.78x) |
| containerd, second start | 1.18 s | 1.24 s |

| Work of a first `rackpool run` | 0.6 GB | 6 GB |
|---|---|---|
| Lines flushed, bytes verified | 0 | 0 |
| Round trips to the pool process, for pins | 4 | 19 |
| Device-mapper targets | 150 | 1,970 |
| Page cache growth | 9.2 MB (2.4%) | 34.5 MB (9.0%) |

Processor time was within 4% of each time, and the slowest run within 5% of its median. Another image's start took 0.20 s beside a
first start, and 0.19 s beside a second. Another node had verified the images, and the background flush had caught up. The earlier
design was not measured in this way.

What was left:

- **DAX has no fault-around.** The page cache maps 16 pages in one fault, and DAX maps one. In a profile, the container spent 0.42 s
  in its own code and 0.75 s in the kernel. So even a second start, for which the node does almost nothing, misses the goal. Only
  2 MiB mappings would help, and they need file contents without headers between the pages, and no page in two files.
- **A first start copies the image's tree tables to the node,** which grow with the number of files. That is most of the difference
  between a first start and one after the idle timeout, and of the page cache growth.
- Each layer needs a device and a mount.

The protector also copied every layer table and looked up every page of a new image, although pinned pages cannot be evicted.
Skipping that for mapped layers took the first start of 6 GB from 1.90 s to 1.50 s, and its page cache from 79 to 35 MB.

libdevmapper would save about 50 lines. Preloading it, with libudev, libselinux and libpcre2, added 0.46 ms to the median of 300
starts of the `rackpool` command on a busy machine, so it is not used.

## Work that grew with the image

All figures below are emulated in the same way. They are for the first `rackpool run` of 6 GB.

| Change | Time | Page cache | Targets |
|---|---|---|---|
| Before | 1.49 s | 34.5 MB | 1,970 |
| A descriptor of 80 bytes for each layer instead of its tree table; chunks of 64 KiB in files of 1 MiB or more; metadata pages of 256 KiB | 1.37 s (one start) | 11.4 MB | 1,666 |
| One target for a layer's ranges in adjacent segments, with the gaps between them | 1.30 s (three) | 11.7 MB | 204 |

The three changes of the second row were not timed apart. The descriptors gave nearly all of it: a start whose tables were
already on disk had taken 1.37 s before. The larger chunks were expected to shorten every fault, but a second start stayed at 1.13
to 1.14 s.

Layers that load in parallel share segments, so 6 GB in about 400 segments had 1,600 ranges. A target costs about 25 microseconds,
half of it formatting and hashing in the kernel. A gap may be unsealed, so it is never recorded as flushed, and no block number
refers to it. The kernel's table is the only record of the pins, so a pin is now retained for every segment that a target overlaps.

A node of 6075d56 that is started over such devices would retain only each target's first segment. By its source, it releases
nothing if it cannot parse a target, so each device ends with one, which the counts omit. An `error` target there turned DAX off for
the whole device. A `striped` target does not. The old node was not run against it.

Two faults were found on the way:

| Fault | Cause |
|---|---|
| Read-ahead could write outside its array, on a layer that fell back to FUSE | Chains now load their tables at different times, so a record could come from another table than the one it was subtracted from |
| Two first starts fell back to FUSE with about 42% of the pool pinned | A segment that another layer's thread had just pinned counted both as new and as pinned |

## Results

`bench/results/zero_copy.json` has the ranges and the counts of work. It was measured just before its commit was rebased over
changes to the ordinary mount. Medians of three starts, of 6 GB:

| | `rackpool run` | containerd, with the pull | Goal |
|---|---|---|---|
| First start against cached local files | 1.86x (1.30 s) | 1.93x (1.47 s) | 1.15x |
| Its processor time | 1.84x | 1.90x | 1.5x |
| Against the image of 0.6 GB | 1.07x | 1.11x; 1.06x without the pull | 1.1x |
| Page cache | 3.0% | 3.1% | 5% |
| Lines flushed, bytes verified | 0 | 0 | |
| Round trips for pins | 21 | 18 | |
| Another image beside it, against beside a second start | 1.02x; 1.48x its time alone on the one core | Not measured | 1.2x |
| After ten idle minutes, against a second start | 1.16x (one start) | Not measured | 1.2x |

## The floor

runc on a plain, already mounted EROFS image of the 0.6 GB files with `dax=always`, without RackPool, takes **1.59x** at its first
start and 1.50x at its second. It has 88,600 page faults where cached files have 6,900. RackPool takes 1.09 times that floor for the
same files, including its pull and mounts, and 1.17 times for 6 GB. In a profile of a first start, the faults took 0.39 s, `munmap`
0.05 s, and `openat` 0.10 s in 4 layers or 0.14 s in 18.

| Option | Why not |
|---|---|
| Fault-around | DAX files have no `map_pages` operation. That needs a kernel change |
| Populating the container's mappings from outside | `process_madvise` does not accept `MADV_POPULATE_READ` for another process |
| 2 MiB mappings | They need aligned file contents without page headers, so a second copy of each large file or another pool format, and no page in two files. Not built |
| A faster flush | A start flushes nothing once the background flush has caught up |
