# Misses over a network

## Problem

A start without a trace makes about 6,700 FUSE reads in 5,000 batches, one batch after another. With four TCP devices and 2 ms of delay
it took 40 s, and [on 49 machines](where-the-time-goes.md) 74 s. Once page hits were reported after the reply,
a batch still took two or three rounds, the first to the devices of all its buckets. Even one round each is 11 s, so the
misses had to become both cheaper and fewer.

## Each change's gain

`bench/starts/delayed_starts.py`, with the delay injected after the pull and the steps switched by a temporary variable. The runs alternated on four
cores of a shared machine whose load average was 170 to 610, so the counts are more reliable than the times. They precede the bulk load of small
files, and use the first estimator described below.

| Step | Untraced, s | Its reads that took a round | Predicted MB | Traced, s | Its reads that took a round |
|---|---|---|---|---|---|
| Lookups | 38.3, 37.3, 34.4 | 6,672 to 6,879, two or three rounds each | 0 | 6.5, 5.8, 5.5 | 805 to 832 |
| With locations | 17.3, 18.5, 19.8 | 6,789 to 6,851 | 0 | 3.4, 3.2, 2.5 | 772 to 827 |
| And the rest of the file | 17.1, 13.0, 14.0 | 3,816 to 4,093 | 479 to 489 | 3.8, 2.1, 3.2 | 496 to 538 |
| And small neighbours | 12.2, 9.5, 10.9 | 2,619 to 2,724 | 570 to 580 | 3.1, 2.6, 2.6 | 422 to 446 |

With locations, only 13 to 21 reads of a start need a lookup. The kernel requests 463 MB in every row, so the containers' memory and the
traces do not change.

Inputs that nothing was tuned on, with lookups and with all three steps, in seconds for the untraced start:

| Input | Lookups | All steps |
|---|---|---|
| 60 of 300 MB, no delay | 2.9, 2.9, 1.2 | 1.6, 0.8, 0.6 |
| The same, one pool process and 2 ms; one run | 5.1 | 2.2 |
| The same, 16 devices and 10 ms; one run | 28.3 | 6.8 |
| 20 of 1,400 MB, 2 ms; one run | 5.3 | 1.3, for 44 MB of predictions |
| 60 of 300 MB, a link of 100 Mbit/s; one run | 8.1 | **10.7**, for 59 MB of predictions |

## Where the locations come from

| Option | Verdict |
|---|---|
| The loader publishes each page's slot and generation | Not built. It is a new stored format, which images of 0.3.0 lack, and somebody must publish it again after each refetch, failover and eviction. It would cost a node 16 bytes a page, not 160 |
| Each node looks up all pages when it mounts a tree | Not built. A start that reads ten files would pay for 150,000 lookups |
| **Each node locates 1,024 pages in the background after a miss among them** | Chosen. The first misses of a layer use lookups. A second chunk of one layer brings eight more |

Locating loads only buckets and generations, in two rounds. It needs no header, because the read compares the key anyway.

## Why a location is safe

A checksum proves nothing here: after the segment's reuse, another tenant's bytes can hold the page's key and valid checksums.
`PageLocation.NoReadReturnsAnImitation` builds such bytes, and stops the reader at each step. Four mutants each return the imitation.
`page_locations.h` has the invariants, and `models/locations.pml` eight variants that fail.

| Guess | What was wrong |
|---|---|
| One request loads the page and then the words, so no section is needed | Above 256 KiB, a read is several requests in no order. The section makes the order of the page and the words irrelevant |
| The words can be loaded as lines, in any order | The permission of the next use can then be paired with the generation of the last. An audit frees a segment without marking its summary, so the summary alone is no proof either. The fabric got `load_ranges_and_words`, which keeps the order of one segment's words |
| The summary may follow the generation's high bits, as in `load_state` | A claim stores the high bits first, so that order rests on 25 bits. The model shows it |
| A mutant without the attachment check returns the imitation | A revoked link returns all-ones, so it cannot. The check stays, for the error, and only the model has that variant |

A location is bound to its incarnation, so a restored or replaced pool matches none. A read can find a page that was erased while its
segment lives, so only content keys, whose bytes never change, use locations.

## Where predicted pages wait

| Option | Verdict |
|---|---|
| A larger read-ahead in the kernel, or the prefetcher | Not built. Wrong predictions would take the container's memory, and would enter the trace, which every later start replays |
| **A buffer in the node, filled in the miss's own round** | Chosen: 16 MiB for the rest of files, 48 MiB for neighbours, for 20 s |
| Loading a file's next window in the background | Not built. With first windows of 2 MiB, few ranges need a second |

Predictions stay in the miss's shard, or cross into one other, because a round waits for its slowest device. They spend a credit: 4 MiB at first,
1/32 of the link's bandwidth-delay product for each miss, and half of it for each round that they save. If none is used, they cost 3% of a miss's time.

## Estimating the link

The first estimator multiplied the best rate by the shortest round trip, as BBR does, up to 1 MiB. It was wrong in both directions.
A token bucket's bursts made 100 Mbit/s look fast, which is the last row above. And on 49 machines the shortest trip took 2.1 ms but a miss about
10 ms, because a third of the devices had lost their processors: 3,000 misses took 32.5 s while the link was 5% used.

The estimator now fits a line to the sizes and durations of about 256 rounds. Misses also adapt the node's section budget, so windows can reach 4 MiB.

These runs have that estimator **and** the bulk load of small files, at a load average of 290 to 590. The estimator's own gain was measured only on the
slow link, where the bulk load does not begin.

| Input | Untraced, s | Its reads that took a round | Predicted MB | Traced, s |
|---|---|---|---|---|
| The benchmark, 2 ms | 7.2, 5.4, 8.9 | 1,356 to 1,616 | 795 to 822 | 2.8, 2.2, 4.5 |
| 10 ms; one run | 12.6 | 1,075 | 957 | 6.3 |
| No delay; one run. With lookups, 7.3 and 2.5 s | 5.0 | 2,839 | 606 | 2.0 |
| 20 of 1,400 MB, 2 ms; one run | 1.2 | 184 | 100 | 0.7 |
| 100 Mbit/s, with lookups | 8.1, 8.0, 8.5 | 1,126 to 1,133 | 0 | 8.0, 8.5, 8.1 |
| 100 Mbit/s | 8.1, 8.1, 8.1 | 1,101 to 1,130 | Under 1 | **8.9, 8.9, 9.0** |

The traced start of 4.5 s predicted less than half as much as the others, and 704 of its reads took a round. The cause was not found.

## What stands in the way

- Each mapped range needs one round, about 450 in this start, and so does each file that is too large to be worth predicting.
- A traced start's differing tenth is 250 small files that nothing predicts, and 50 ranges.
- During a replay, a miss waits behind the replay's bytes, which the estimator takes for a fixed cost. At 100 Mbit/s it then predicts 15 MB, which
  makes a traced start a tenth slower.
