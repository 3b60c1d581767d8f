# Sealed prefixes in the page tables

## Problem

Every process mapped the whole pool writable, twice. The device's permissions stopped stores through
the fabric, but a raw pointer could destroy any node's saved values.

## Options

| Option | Verdict |
|---|---|
| `mprotect` on the one mapping | A seal at 4 KiB splits a huge page for good, and lookups use those pages. Not built |
| A new `mmap` for each open segment | Faults every page in again at each reuse, even in a small pool |
| **A second mapping for stores, read-only except for the tails** | Chosen. The mapping for loads never changes |
| A protection key on the mapping for loads | Threads that exist before `pkey_alloc`, and every signal handler, start without access and would fault on a load |
| **The key on the second mapping only** | Chosen. Only a change of a word switches it |

Records stay beside the control words. Sixteen share a page, and a page for each would have moved the
address space that the conversion from format 2 keeps in place.

## What went wrong

The split huge pages of the second mapping kept their page tables: 8 GB for a node that has once
written all of 4 TB. A closed segment is now mapped afresh, which frees them. The first 4 GiB of
distinct segments are exempt, for 8 MiB, so that a small pool does not fault its pages in again.

The first version of that freed only a quarter: 4,096 segments of 2 MiB still added 12 MiB of tables.
Without huge pages the kernel had not aligned the mapping, so a segment covered no whole table.
Mappings are now aligned to 2 MiB.

The development machine has no protection keys. That path has run only under QEMU's emulation, so its
cost is not measured.

## False fences at 1,000 nodes: not the seals

`replay` of `correlated_failures` with 1,000 nodes on a busy machine fenced healthy nodes. Kernel stacks
showed the sealers queued in `mprotect` on the file's `i_mmap` lock, so that was the first guess.

| Version | Healthy nodes fenced, by run | Page faults |
|---|---|---|
| The slabs, with no seals | 0, 1, 0 | 2.3M |
| `mprotect` for each seal | 4, 2, 0, 2 | 4.4M |
| `userfaultfd` write protection for each seal | 713, 5, 16 | |
| Also for each close: 40,000 `mprotect` calls instead of 107,000 | 0, 14, 112 | 4.6M |
| That, and the huge pages mapped at attach | 0, 0, 0 | 1.9M |
| **`mprotect`, and the huge pages mapped at attach** | 0, 0, 0 | 1.7M |

The likely cause is the readers' faults. Hot values now move through ever new segments, so all nodes
fault on the same huge pages, and a fault holds its page's lock while its thread is preempted.
`userfaultfd` was removed again.
