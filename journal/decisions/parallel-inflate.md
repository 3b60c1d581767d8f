# Inflating one gzip stream on several cores

## Problem

A cold pull must be 5x faster than containerd, which took 11.7 to 15.2 s for 1.7 GB: at most 2.3 to
3.0 s. Many real images have most of their bytes in one layer, so running layers side by side is not
enough. The serial steps of one 1.76 GB layer of Debian packages, on one core of a quiet 32-core AMD EPYC:

| Step | Time | Can it be split? |
|---|---|---|
| Inflate with ISA-L | 1.95 to 2.07 s | Not by the format: a block may copy from the previous 32 KiB, and blocks start at any bit |
| SHA-256 of the stream, for the diffID | 1.11 to 1.12 s | No |
| SHA-256 of the blob | About a third of that | No, but it runs beside the others |
| SHA-256 of the pages, and their stores | About as much as the diffID, plus the copy | Yes |

With every step on its own thread, the pull took 2.55 to 2.60 s. That is on the edge of the target,
and the roofline without inflate is 1.11 s.

## Options

| Option | Verdict |
|---|---|
| A faster serial decoder | Not tried. libdeflate needs the whole member in memory, so it cannot stream |
| Our own decoder with 16-bit symbols, as pugz and rapidgzip have, where a symbol is a byte or a reference into the unknown window | Not built. It is a second deflate decoder for untrusted input, and slower than ISA-L's assembly |
| Two passes of ISA-L over different synthetic windows | Chosen |

A worker takes a 512 KiB block of the blob, scans for a plausible block header and inflates from there
twice. In the first window, byte `i` is the low 8 bits of `32768 + i`. In the second it is that byte
exclusive-ored with the high 8 bits, which are never zero. So a literal is equal in both outputs, and
any other pair of bytes spells out the window index that it was copied from. The second pass stops as
soon as the last 32 KiB of both outputs are equal.

The sequential stage stays the authority. It inflates up to the guessed bit, about 25 KB, and uses the
worker's output only if its own decoder is then inside a block header at exactly that bit. It resolves
the output with one lookup in a 64 KiB table for each byte, skipping 16 equal bytes at a time, and takes
over the worker's decoder state. A wrong guess, which is common in stored blocks that hold a `.gz` or
`.jar` file, costs only the worker's time. The diffID is checked afterwards in any case.

The same probe gives the checkpoints for refetching. ISA-L 2.30 cannot stop at a block boundary, but
input that ends inside a header leaves it in a state from which the header's bit offset can be read.
Two other ways to get checkpoints were rejected on paper: feeding 32 bytes at a time until that happens
(each call moves the 32 KiB window, about 10% of the inflate time), and storing ISA-L's whole state
(its Huffman tables would be followed unchecked, and tie the pool format to one library version).

## Result

`bench/images/benchmark.py`, three alternating runs on the quiet machine, from docker-registry on
loopback into an empty pool:

| Image | Serial inflate, s | Parallel inflate, s | Processor s | SHA-256 roofline, s |
|---|---|---|---|---|
| 1.76 GB, one layer | 2.60, 2.55, 2.59 | 1.36, 1.34, 1.33 | 6.7 to 8.5 | 1.11 |
| 1.76 GB, five layers | 5.57, 0.93, 1.04 | 0.88, 0.80, 0.98 | 8.3 to 9.6 | 0.26 |
| 0.75 GB, one layer, 110,345 inodes | 1.04, 1.15, 1.26 | 0.74, 0.75, 0.77 | 3.1 to 3.7 | 0.48 |

One large layer gains 1.9x and reaches 83% of its roofline. Most of the rest is the merge, 0.1 s, which
starts after the last byte. With five layers the gain is within the spread. The processor time
grows by 1.8 s, nearly a whole second pass, so stopping that pass early saves little on this data.

The cost is memory: 145 MiB at the peak for one layer, and 425 MiB for four at once. Three rules keep
the extra work from hurting: there is no speculation while the input queue is empty, which means that
the network is the limit; the sequential stage cancels a speculation that has not started; and machines
with fewer than 8 cores do not speculate (`StoreOptions::inflate_in_parallel`). That threshold is an
estimate from 8.5 processor seconds against 2.6 s of wall time, not a measurement.

## The 5.57 s

That was the first pull after the virtual machine started. A profile of such a run has 35% of its
samples in the kernel's zeroing of new pages, where the hypervisor maps guest memory on first touch.
A real pool has no such cost. A node fills one segment in order, so its 16 workers waited for the same
huge page. Such faults do run in parallel: touching 2 GiB of unused guest memory took 5.3 s on one thread
and 1.2 s on eight.

Populating the whole pool in `rackpool up` would commit all its memory and delay the start. Instead, the
first allocations in a new page segment each load one line of another of its huge pages
(`src/node/segment_prefaulter.h`), so up to eight faults overlap. My first comparison showed nothing
(3.3, 2.6, 3.2 s against 2.2, 3.2, 1.9 s), probably because each run reused memory that an earlier one had
touched. With another process taking that memory before each run, alternating, on a machine with a load
average near 80: 7.7, 7.2, 5.9 s without and 5.4, 4.9, 4.2 s with it. A pool with 2 MiB segments gains
nothing.

Since `up` and `pool` populate the pool after all, the prefaulter is deleted. Commit `6974bd1` has it.

## 6 GB

With that change, on a quiet machine, 5.82 GB in 17 layers (1.90 GB compressed) took 4.85 s as the first
pull after the machine started, and then 2.23 and 2.25 s, with 35 processor seconds and a peak of 437 MiB.
A new node was ready in a median of 16 and 17 ms in the later runs. In the first run it took 71 ms,
probably because the page cache for the tree's file was untouched memory too.
