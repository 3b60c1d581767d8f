# The TCP link: connections and round trips

## Problem

memcached answers a batch in one round trip. A lookup here needs the buckets, then the objects, then
the attachment check, and the pool process may not chase pointers: it does only what a fabric does.

## One multiplexed connection, or one per caller

| Option | Why not, or why |
|---|---|
| One connection and a reader thread | Two more thread wake-ups per round trip, a lease renewal queues behind page data, and a node uses one core of the pool process. Not built |
| A connection per concurrent caller | The caller does its own I/O and reads into its own buffer. Costs a handshake per connection, which mattered at 1,000 nodes (see [tcp-separate-machines.md](tcp-separate-machines.md)). Chosen |

The pool process runs one Asio event loop per core. The link uses Asio's sockets and TLS stream
synchronously with `ppoll`, because Asio's own synchronous calls have no deadline.

Revocation is a reader-writer lock per port: operations that write hold it shared, and the revoker
takes it once after it has set `revoking`. Reads take none, since they check the port again afterwards.

## Steps

Ratios to the peer in the same run of `tcp_benchmark`. The first two rows are from a 32-core machine
that other work kept busy, so they show only the direction, and each mixes its changes.

| Version | Lookups, batch of 16 | Of 64 | Of 256 | Page reads, 1 thread | Many threads |
|---|---|---|---|---|---|
| 3 round trips a lookup; 4 for each page of a read | 0.41 | 0.83 | 1.78 | 0.14 | 0.38 |
| No separate attachment check, one batch for a read, no staging copy, polling | 0.72 | 1.09 | 1.94 | 0.39 | 0.51 |

Polling by itself: a quiet 8-core machine, 2 cores a side, `--quick`, three alternating runs each.

| | Batch of 1 | Of 16 | Of 64 | Of 256 | Page reads, 1 thread | 6 threads |
|---|---|---|---|---|---|---|
| Always sleep | 0.50, 0.51, 0.49 | 0.70, 0.62, 0.71 | 1.09, 1.13, 1.29 | 2.28, 2.53, 2.21 | 0.39, 0.46, 0.48 | 0.55, 0.47, 0.57 |
| Poll up to 300 us on a busy connection | 0.99, 0.81, 0.72 | 0.92, 0.91, 1.06 | 1.77, 1.84, 1.51 | 2.37, 2.30, 2.62 | 0.70, 0.60, 0.59 | 0.57, 0.55, 0.49 |

With polling, TLS kept 0.46 to 0.86 of the plain rate for batches of 16, about 0.6 for batches of 256,
and 0.20 to 0.42 for page reads. The lowest figures are all from the first run.

The attachment check is free because a TCP link is not silent: the pool process checks the port
after each request, and the link latches a loss before any caller sees its all-ones. A call that has
made a round trip therefore only reads that latch.

## What limits it

- **Small batches:** two round trips against one. Only a cache of each key's last location, fetched
  in the same round trip as the buckets, would remove the second. Not built.
- **Page reads** miss 70% of a plain stream once the cores are saturated. A stream copies each byte
  twice, in the kernel. A page read adds a copy in the pool process (the port is checked after the
  copy and before any byte is sent), a copy into the private cache and a checksum, and its three
  round trips do not overlap. Sending straight from the mapping was rejected: the kernel could then
  read the pool after a revocation.
- **TLS:** Asio's stream moves one 16 KiB record per system call, through two more buffers.

## Plain TCP on loopback

I first admitted a loopback peer by its user id, from the kernel's socket diagnostics. A review
showed that a container in the host's network is root, and was admitted. Racks now always use TLS.
