# Zero-copy starts that read only what the container reads

Each node verified, flushed and compared every layer whole before its first start, under one mutex, and gave the device mapper a
target for each 64 KiB page and each file's end. The goal was 1.15 times a start on cached local files, for any size of image.
The work on the image's contents is gone. The goal is missed, for the reasons at the end.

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

## Results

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

What is left:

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
