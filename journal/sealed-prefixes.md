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
