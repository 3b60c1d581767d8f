# The TCP link: connections and round trips

## Problem

memcached answers a batch in one round trip. A lookup here needs the buckets, then the objects, then
the attachment check, and the pool process may not chase pointers: it does only what a fabric does.

## One multiplexed connection, or one per caller

| Option | Why not, or why |
|---|---|
| One connection and a reader thread | Two more thread wake-ups per round trip, a lease renewal queues behind page data, and a node uses one core of the pool process. Not built |
| A connection per concurrent caller | The caller does its own I/O and reads into its own buffer. Costs a handshake per connection, which mattered at 1,000 nodes (see [tcp-separate-machines.md](tcp-separate-machines.md)). Chosen |

The pool process runs one Asio event loop per core. The link uses Asio's sockets synchronously with `ppoll`, because Asio's own synchronous calls have no deadline.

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

## Second pass: profile first

After those steps, batches of 16 were at 0.93 of memcached and page reads on 24 threads at 0.51 of a
stream. All figures below are from an otherwise idle 32-vCPU AMD EPYC machine, with 8 cores a side and
the kernel's default congestion control, BBR. A ratio is of the medians of three alternating runs.
The same code varied by about 0.05 between such groups, so smaller differences mean nothing.

### Where the time went

| Load | Finding |
|---|---|
| Batches of 16 | A round trip took 26 us of a core on each side. 12% of the pool process's time was spent waking clients, although they were meant to poll, and about 20% in its own polling |
| Page reads | 1,270 us per MiB and core, against 530 for a stream. The pool process spent 20% on wake-ups and timers, 16% on the kernel's copy and 11% on its own. The client spent 17% on the kernel's copy, 11% on the copy into the private cache, 9% on the benchmark's check and about 5% on the checksum |
| Page reads, call graphs | Half of the first item was BBR's pacing timer. A response of 128 KiB and a header is two full loopback packets and a third of about 400 bytes. That one follows too soon, so it arms the timer, which is an exit from the virtual machine |
| TLS page reads | About 600 us per MiB and side were in OpenSSL, although `openssl speed` on one core needs 290. Busy neighbouring vCPUs probably share a core's AES units |

The roofline for a page read is the stream's cost on the server (530 us per MiB), and on the client
the stream's plus about 110 us for the private cache and 50 for the checksum. Two small round trips add
about 40 us to each side, and with three threads a core neither side is busy all the time. That
allows about 0.75 to 0.8. With TLS, OpenSSL's 600 us more allow about 6 GB/s on 8 cores.

### Lookups, batches of 16

Each row changes one thing from the first, unless it says otherwise.

| Variant | Ratio to memcached | Kept |
|---|---|---|
| All changes | 1.11, 1.22 | |
| The old polling rule, `poll` before each read, no prefetch | 0.81 | |
| `poll` before each read, instead of polling with the read itself | 0.99 | No |
| No prefetch of the cache's tags and lines | 1.07 | No, but the difference is within the noise |
| One long wait ends polling, as before, but without the doubling | 1.08 | No |
| A long wait costs 4 short ones, not 16 | 1.11 | 8 |
| Polling for 1 ms, not 300 us | 1.12 | On the client, for page reads |
| No `sched_yield` before the first read | 1.03 | Yes: one call fewer, and later runs gave 1.08 |
| No extra pass of the event loop after each wait | 1.13, 1.09 | No; batches of 1 fell from 0.98 to 0.90 |
| No polling at all | 0.52 | No |

The old rule doubled the required series of short waits after each long one, up to 512, and lowered
it by one after a short one. A long wait in a few hundred therefore made a client sleep for much of
the time. A score, which a long wait lowers by 8, tolerates that and still never polls on an idle
connection.

A private cache of each key's last location would save the second round trip. I did not build it:
a node of the benchmark looks up about 100,000 of 500,000 uniform keys in a run, so it would mostly
miss, and hot keys already take one round trip through their stamps.

### Page reads, 24 threads

| Variant | Ratio to the streams | Kept |
|---|---|---|
| All changes, polling for 300 us plus 4 ns a byte | 0.66, 0.75, 0.69 | |
| Polling for 300 us only | 0.71, 0.71 | |
| Polling for 1 ms | 0.77, 0.77 | Yes, without the term per byte. A small round trip waits behind other nodes' pages |
| Copying in the pool process, not sending from the mapping | 0.57, 0.56 | No |
| No `TCP_CORK` between pipelined responses | 0.60, 0.64 | No |
| Neither of those two | 0.65 | No |
| Installing lines after the last frame, not after each | 0.73, 0.79 | No. It is no worse here, but one thread with TLS read 0.76 GB/s, against 0.90 to 1.04 |
| Non-temporal stores into the private cache | 0.73, 0.72 | No gain |
| A receive buffer grown in advance | 0.69, 0.72 | No gain |

Wrong guesses, from earlier runs whose base was 0.47 to 0.59:

- **`SO_RCVLOWAT`**, to wake a sleeping client once per 256 KiB. It gave 0.52 and 0.59, against 0.65
  without it, and 0.43 at 1 MiB.
- **`MSG_MORE`**, to hold back the short last packet. Sending from the mapping with it alone lowered
  one thread from 2.6 to 1.5 GB/s. My reading is that on loopback the acknowledgement arrives within
  the same call and releases the packet, which `TCP_CORK` prevents.
- **Polling with the read itself** during a large response: 0.69, against 0.76 with `poll`. A read takes the
  socket's lock. It is used only if the response fits in one packet.
- **Sending 512 KiB per turn** of the event loop: 0.45 and 0.39.
- **Reno** instead of BBR sped up the streams (19 to 21 GB/s) and not the page reads.

Not installing page lines in the private cache at all gave 0.60 against 0.52. That was a measurement
only: object bytes always go through the cache.

**Sending from the mapping** had been rejected, because the kernel could read the pool after a
revocation. A non-blocking `sendmsg` copies before it returns, so a lock that the revoker takes is
enough. It is not the port's other lock, because long sends would starve a change of permission. The
last line of a range still goes through the output buffer, so a response is complete only after the
attachment check. It applies to plain TCP alone: TLS must copy anyway.

### TLS

Asio's stream made a system call for each 16 KiB record and copied it through two more buffers.
`TlsEngine` runs OpenSSL between two byte queues, and its user moves about 128 KiB per call. Parts of
32, 64 and 256 KiB made no measurable difference. With the new polling rule, it raised page reads from 3.6 to
between 4.3 and 5.3 GB/s. OpenSSL's read-ahead was not tried, and the kernel
had no TLS module.

### Whole blocks

A value above 4 KiB took a third round trip, after its header. Over a network, a batch whose blocks
total at most 192 KiB now loads them whole in the second, if the caller's buffer holds at least half of the
block. The bytes go to private scratch, and reach the caller only after the key and the checksums match.

| | Three round trips | Two |
|---|---|---|
| 16 KiB values, batches of 1 | 0.65 of memcached | 0.86 |
| 16 KiB values, batches of 4 | 0.61 | 0.77 |
| Reads of 128 KiB, 24 threads | 0.46 of the streams | 0.54 |

Guessing a page's layout and loading it straight into the caller's buffer would do the same for 1 MiB.
I rejected it: after a fingerprint collision, another tenant's bytes would be in that buffer.

### Result

Three alternating runs of `tcp_benchmark --batch-sizes 1 4 16 256` on each version.

| | Ratio before | After | With TLS, before | After |
|---|---|---|---|---|
| Batches of 1 | 0.77, 0.88, 0.81 | 1.00, 0.97, 1.00 | 0.13 M/s | 0.17 to 0.18 |
| Of 4 | 0.83, 0.89, 0.79 | 1.08, 1.02, 0.97 | 0.47 to 0.52 | 0.68 to 0.74 |
| Of 16 | 1.03, 0.82, 0.83 | 1.10, 1.04, 1.02 | 1.71 to 1.86 | 2.45 to 2.85 |
| Of 256 | 2.21, 2.17, 2.14 | 2.88, 2.51, 2.75 | 7.1 to 8.7 | 10.5 to 12.5 |
| Page reads, 1 thread | 0.51, 0.77, 0.48 | 0.61, 0.63, 0.62 | 0.53 to 0.56 GB/s | 0.85 to 0.92 |
| Page reads, 24 threads | 0.44, 0.46, 0.45 | 0.70, 0.70, 0.74 | 3.45 to 3.78 | 4.48 to 5.11 |

Batches of 16 with 1 KiB values went from 0.85 to 0.98, in one group of runs each. Lookups on
the mapped file did not change: 32.7 against 32.3 M/s singly and 107 against 113 M/s in batches of 32
(16 nodes, uniform keys, medians of five alternating runs, each inside the other's range).

## Third pass: page reads on one thread

The target was still missed, at 0.60 to 0.63 of a stream. Two AMD EPYC machines were used: an idle one
of CPU family 25, and a busy one of family 26.

### Measuring a gain of 5%

One thread's rate varies from 1.4 to 3.1 GB/s between runs of the same code, and the stream's from 2.1
to 4.4. My reading is that the host moves the two vCPUs between cores that do and do not share an L3
cache. The median of three runs once gave 1.02, because all three streams were slow. `tcp_benchmark` now
takes 15 alternating runs of 200 ms for one thread, each after 20 ms without timing, so that the
stream's new connection is past slow start. That costs 4.5 s. Its ratio still varies from 0.56 to 0.71
on the same code, which hides any gain below about 15%.

So I compared variants inside one run. A temporary flag in shared memory switched the client and the
pool process to the next variant every eight reads, and the time stamp counter timed each phase. Two
slots with the same variant agreed within 5 us.

### Where the time goes

Mean microseconds per read of 1 MiB, before this pass. The range is of six runs on family 25.

| Phase | Time |
|---|---|
| Round trip for the buckets | 20 to 23 |
| Round trip for the eight headers | 21 to 24 |
| Invalidation and planning | 10 to 11 |
| Transfer, with the copy into the private cache | 269 to 326 |
| Checksums | 28 to 35 |
| Reporting the hit to the evictor, usually a third small round trip | 13 to 16 |
| The benchmark's own check | 31 to 39 |
| Total | 394 to 462 |
| A stream, in the same runs | 301 to 358 |

The pool process bounds the transfer: it spends that time in `sendmsg`, half of it in the kernel's copy,
while the client polls. Everything else is in series with it. A read of 128 KiB takes 86 to 92 us
against a stream's 33 to 37, and no change below affects it on family 25: it is one response, whose
round trips, checksum and copy cannot overlap.

### Changes

| Change | Gain by itself per MiB | Kept |
|---|---|---|
| `vzeroupper` after libxxhash's XXH3 | About 60 us on family 26; none on family 25 | Yes |
| Leaving a direct response's last line for the next `sendmsg` | 9 to 14 us on family 25 | Yes |
| Verifying each page while the next is in flight | 26 to 31 us on family 25 | Yes |
| Corking before the first response, also with one turn of the event loop for all eight | Within the noise of the mean | No |
| One turn for all eight, or no cork | About 60 to 100 us slower | No |
| Non-temporal stores into the private cache; polling with the read itself; a smaller read for each header | None | No |
| Not installing lines in the private cache | 30 to 60 us | No: a measurement only |

The last four rows are from family 26.

**The first row** showed in the profile as the benchmark's check, which took 125 us after a page read and
58 us after a stream's, with the same code and size. I guessed that the private cache had pushed the output
out of L2, but not installing any line changed nothing. libxxhash 0.8.1 returns from its AVX-512
function without `vzeroupper`, and the check is SSE code. With that instruction, it took 58 to 64 us.
The SSE code of any caller would have been slowed likewise after a checksum of more than 240 bytes.

**Early verification** has one hazard: a link that is lost later overwrites the whole batch with
all-ones, verified pages included. The caller's attachment check would catch that, but the reader also
discards its early results if the link is lost, so that the checksum remains a second defence.

**Rejected without building:** `sendfile` or `splice` from the pool file. The kernel would read the pages
after the call returns, and so possibly after a revocation.

### Result

| One thread, family 25 | Before | With the first three changes |
|---|---|---|
| Paired, mean us per MiB in six runs | 450, 434, 418, 462, 394, 410 | 411, 391, 379, 420, 362, 378 |
| `tcp_benchmark`, ratio in seven alternating runs | 0.71, 0.56, 0.69, 0.68, 0.71, 0.64, 0.59 | 0.70, 0.60, 0.75, 0.65, 0.64, 0.64, 0.59 |
| The same with 24 threads | 0.69 to 0.77 | 0.67 to 0.76 |

The paired runs gain 8 to 10%, but the benchmark's own runs do not show it, and their median stays below
0.7. Three later runs gave 0.65, 0.68 and 0.70. Alternating with those, a build without the second,
encrypted rack gave 0.77, 0.85 and 0.75; it timed the plain rack in that rack's turn too. I did not find
out whether the idle rack's threads or the order of the runs cause the difference, and left the
benchmark as it is, since that change would favour RackPool.

## What limits it

- **Small batches:** two round trips against one. They draw level only because both sides poll, and
  memcached sleeps. A polling client uses a whole core while it waits.
- **Page reads on one thread** usually miss 70%. A stream overlaps everything with the sender's 320 us per
  MiB. A read has three small round trips, the invalidation and the caller's own work in series with
  the transfer.
- **TLS:** OpenSSL's AES-GCM, at 3.6 GB/s on one idle core. Its ratio to plain page reads fell from 0.5 to 0.4,
  because plain TCP gained more.
- **A source larger than the pool** is bound by grace periods, not by round trips. The test that reads
  20 MiB twice through 8 MiB took 7 s on the mapped file, 34 s over TCP with its tick of 16 ms, and
  14.5 s over TCP with the file's tick of 4 ms (single runs on a busy machine).
- **Storing a page** takes six round trips: the check for a duplicate, the flush, the buckets, the
  tentative slot, the reread and the commit. The first repeats the check of the whole extent, and the
  fourth and fifth could be one batch, since a batch executes in order. Neither is built.

## Plain TCP on loopback

I first admitted a loopback peer by its user id, from the kernel's socket diagnostics. A review
showed that a container in the host's network is root, and was admitted. Racks now always use TLS.

## The last figures of plain TCP

Measured at `ccf6010` on 8 virtual cores, before plain TCP was removed. `bench/results/tcp.json` then kept only
the TLS columns of this run, with ratios computed from the rounded medians.

Lookups over TCP, M/s:

| Batch size | Runs | memcached | RackPool | Ratio | With TLS | TLS ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 15 | 0.06 (0.04 to 0.08) | 0.07 (0.06 to 0.08) | 1.09 | 0.06 (0.04 to 0.06) | 0.83 |
| 4 | 15 | 0.24 (0.18 to 0.34) | 0.27 (0.2 to 0.33) | 1.11 | 0.21 (0.16 to 0.28) | 0.79 |
| 16 | 15 | 0.73 (0.46 to 1.03) | 1.02 (0.74 to 1.29) | 1.4 | 0.77 (0.58 to 1.04) | 0.75 |
| 64 | 15 | 0.93 (0.77 to 1.35) | 2.51 (2.14 to 3.17) | 2.7 | 2 (1.57 to 2.36) | 0.8 |
| 256 | 15 | 1.21 (0.97 to 1.66) | 5.15 (4.2 to 6.31) | 4.25 | 3.27 (2.82 to 4.57) | 0.63 |

Page reads over TCP, GB/s:

| Client threads | Runs | Plain streams | RackPool | Ratio | With TLS | TLS ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 75 | 2.24 (1.81 to 3.56) | 1.96 (1.57 to 2.64) | 0.87 | 0.63 (0.46 to 0.98) | 0.32 |
| 6 | 15 | 4.44 (3.99 to 4.9) | 3.99 (3.58 to 4.59) | 0.9 | 1.33 (1.19 to 1.57) | 0.33 |
