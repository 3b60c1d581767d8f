# Containers that map the pool

Every node kept a copy of what its containers read, so an image occupied memory once per node. The goal
was a page cache growth under 5% of a 384 MB working set.

## What Linux allows

These come from the source of Linux 6.12.124 and from QEMU guests.

| Assumption | Finding |
|---|---|
| One `fsdax` device serves both the node and EROFS | No. `mmap` of a block device maps the page cache. A file on ext4 with DAX would be mapped directly, but each host would need private file system metadata over shared data blocks. Not built |
| The `devdax` device can back EROFS | No. EROFS finds its DAX device through a block device |
| A second, raw view of the memory is enough | No. A raw NVDIMM namespace has `queue/dax` 0. It must be in `fsdax` mode |
| Chunk-based EROFS, with metadata on the FUSE mount and the pool as `device=` | No. `dax=always` is turned off, with only a log line, unless the device with the metadata has DAX too |
| Files with equal contents can share pages | Yes, but `dax_associate_entry` and its inverse each warn once. Hence the check of `panic_on_warn` |

So a host needs the pool at two address ranges. Its processor caches them independently, and the node's
flushes of the `devdax` range do nothing for containers. Reading the `fsdax` range once and comparing it
is no proof: another core may hold a stale shared line that the read does not see. The node must execute
`CLFLUSHOPT` on those addresses, and maps them for that through an EROFS image of one file that covers the
device. That image's own metadata could be stale too, so it lies in a page that is written with one value only.

## The device mapper instead of chunks

Since the metadata must be on a DAX device, and lies in scattered pages, something had to join pages
anyway. `dm-linear` passes DAX through, so it joins the whole image, and the existing EROFS image is mounted
unchanged. That also gave three things that chunk indexes would not:

- The kernel refuses to remove a device that any mount, open file or mapping uses, also after a lazy
  unmount. That is exactly the condition for releasing a pin.
- The kernel's tables say which segments are mapped, so a restarted node needs no record of its own.
- The file system can address no other byte of the pool.

The cost is a table entry in the kernel for each 64 KiB page and each file's end.

## Alignment

A full page with its header takes a block of 68 KiB, so consecutive ones stay aligned for free. Other pages
above 4 KiB get a filler of 2 KiB on average, in native pools only. The object format is unchanged.

Rounding each page up with zeros would have changed that format, and would not have helped files that share
a page. Instead every partial block is copied into derived pages, which are content-addressed like all
others. A 511 MB image of Debian's files pins 612 MB, in whole segments.

## Pins

A pin is a bit per node id, not a count: a count cannot be repaired after a crash. It is not tied to an
incarnation, because containers outlive those. That opened a hole: a node id that moves to another host
finds no mounts there, and would release the pins of containers that still run. So each node id also names
its host. `rackpool fence` joins as the node to release them, so that no successor can pin meanwhile.

The cleaner's final check of its claim already follows its last unlink, so it also loads the pins. The node
pins and then looks the page up again. One of the two sees the other, and no grace period is involved.

## Failures

| Run | Cause | Fix |
|---|---|---|
| Simulator seed 6229: a mapped page differed from the verified bytes | A small page was read, damaged by its writer before the seal, and then verified from the reader's cache | Such a page is compared with the pool after an invalidation |
| A range of simulator seeds no longer erased any damaged page | The pin operations had changed its runs. Reading their code showed that pinning refused a damaged page but left it linked, so a derived page was never replaced | Pinning erases it |
| A guest panicked with `int3` in `kfree` as runc started | Most likely QEMU 7.2's multi-threaded emulation ran a stale translation of patched kernel code | Each guest has one core |
| The container of the guest with the pool process printed nothing for a minute, on an overloaded machine | That guest also ran two real-time observers and a 4 ms tick under emulation | The pool process and the reference get guests of their own, and the tick is 100 ms |

## Results

One run of `scripts/guest_rack.py`: three guests read 387 MB of that image by `read` and `mmap`. Growth is
that of `Buffers` plus `Cached` over the whole `rackpool run`.

| Start | Page cache growth |
|---|---|
| With DAX, on each of the two nodes that were new to the image | 12.4 MB (3.2%), including the image's tables |
| With DAX, on the node that had pulled it | 5.3 MB (1.4%) |
| With FUSE, on that node | 411 MB |

One node pinned 612 MB, and all three together the same 612 MB. The history of 41,657 calls had no
violation. The simulator passed 10,000 seeds with pins.

Not done: a first start verifies whole layers before the container runs, so its time grows with the image.
Times under emulation say nothing about hardware. Nothing ran on a kernel other than 6.12.
