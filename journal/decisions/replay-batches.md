# A replay over a network

## Problem

A traced start on [separate machines](where-the-time-goes.md) waited for 1,300 batches in sequence. Two FUSE workers held at most 1 MiB
each, each range of the prefetcher waited for its previous window, and each batch made 4.5 rounds, of which 1.5 updated usage words.
The limit is the 384 MB at the link's rate: 0.76 s at 504 MB/s.

## Changes

1. **Page hits are reported later.** On a network link, `PageUsage` collects the segments, and the sealing job stores them within 32 ms,
   under the epoch of the first hit. A lookup then takes 2 rounds, or 3 for a large batch.
2. **Large batches.** The prefetcher requests whole ranges, up to 24 MiB for each of its threads. Workers pass its requests to
   `ReadAheadQueue`, whose threads take one section budget each. The requests stay in the request journal. Reads of metadata wait for
   no batch. `file` and `native` keep the windows, which give large folios.
3. **More bytes in flight when rounds are slow.** The budget grows by a quarter after a section between `renew_deadline`/16 and /8. The
   queue runs two batches, and one more after each that leaves the budget above 1 MiB and not lower, up to eight.

## Gains

Four TCP devices on five cores of a shared machine, whose load was 110 to 660 on 32 cores. So the counts say more than the times.
The image and the starts are those of `bench/starts/delayed_starts.py`.

The first two changes, in three alternating runs with 2 ms of delay, before misses took one round:

| Build | Traced start, s | Batches, with about 600 misses | Load |
|---|---|---|---|
| c5dace37 | 11.4, 12.6, 10.3 | 1,080, 1,091, 1,111 | 434, 131, 123 |
| With the first change | 10.4, 7.0, 10.3 | 1,073, 1,060, 1,081 | 656, 128, 223 |
| With both | 8.4, 5.1, 6.3 | 703, 690, 688 | 313, 117, 215 |

The first change's gain is within this noise. The second change leaves the misses, which then take most of the time.

The third change, as the time in which an idle container's replay reaches 385 MB. Each value is **one** run, at a load of 340 to 510:

| Delay | Without: s; batches | With |
|---|---|---|
| 2 ms | 1.00; 76 | 1.05; 81 |
| 10 ms | 1.49; 81 | 1.39; 86 |
| 25 ms | 16.2; 425 | 2.01; 113 |

## Wrong guesses

- I took a budget above 1 MiB as the sign of a link that can carry four batches, and tested only at 2 ms. On 49 machines, a round to
  all devices took 25 to 35 ms, so few sections were under the 62 ms that doubled the budget, while each stalled device halved it. Nodes
  received 60 MB/s of 500. That led to the third change.
- The queue first sized a section by the budget that its previous batch had returned. That can be a second old, so the lookup now
  divides a batch by the current one.
- The queue was first in the order of arrival. With 96 MiB of one replay in it, another tenant's would have waited 10 s on a link of
  10 MB/s, and so would a stop of the node. Chains now take turns, and a stop fails what is still queued after 0.5 s.

## Not built

Reading a replay by [remembered locations](misses.md), with a queue for each device, would take one round instead of three, and a slow
device would delay only its own pages. But a location costs two rounds to all devices first, and a replay reads each page once. It gains
only if the trace's pages are located in a few large batches ahead of their reads.

## Costs

Over TCP, a replay's pages are single pages, which cost a container more to map than large folios do. A node has up to eight more
threads, each with a buffer of up to 8 MiB, until a second after its last replay.
