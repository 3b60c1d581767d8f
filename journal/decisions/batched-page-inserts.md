# Batched page inserts, and the rest of a pull's round trips

## Problem

On 49 machines a pull of 5.7 GB took 88 s against a limit of 3.6 s, and the machines [mostly waited](where-the-time-goes.md).
Each page took nine rounds of its own: 479,000 rounds and 1.0M exchanges for 2.2 GB. A round is one `ShardClient::send_batch`, and an
exchange is one device's part of it.

## Design

| Part | Choice | Reason |
|---|---|---|
| `page_cache::insert_pages` | One probe, runs of adjacent blocks written past the cache, one update of each segment's usage, one commit for up to 256 pages | The protocol is that of `put_batch`. A single insert is a batch of one |
| Run size | Half of what the node's other runs leave of the section budget, and at least one page | The sealing waits for each run inside a read section. A fixed 2 MiB on 16 threads would be fenced on a link of 10 MB/s |
| Waiting for space | Only the first run of a commit | An uncommitted object keeps its segment from being cleaned |
| Layer loads over a network | Batches of 1 to 8 MiB. A node's loads share 12, and each has at least 4 | A batch takes about 20 rounds whatever its size, so the rate is the bytes in flight over that time |
| Fills and refetches | `PageBatcher` inserts whatever arrived during the previous insert | Other nodes poll for these pages, so none may wait for a later one |
| Segment claims | Those for different shards run in parallel, unless the pool is under pressure | Each span of 8 MiB needs a claim of eight rounds |
| Commit window of pages | Steps of 4 MiB over a network | Each step is a round under the heap's mutex. A rollback reads up to 3 MiB more for each open segment |
| Tables of a tree | Published and copied in parallel. From 4 MiB on, spread over up to 12 devices, with two copies | All nodes read them at once. It costs a partly filled segment for each device |
| A node's layer loaders | If round trips take 1 ms, each starts 1 ns per byte of the previous blob later, at most 250 ms | The first node of a rollout took the four largest layers |
| Outage grants | One batch | Each was an insert of its own |

Fills now count the pages and receipts that the pool refuses in `image_uncached_pages_total`, and an error of a receipt's insert fails
the attempt.

## Measurements

The image has 1.4 GB in six layers. The rack ran on six cores of a machine with a **load average of 150 to 580 on 32 cores**, so the
times are upper bounds and vary widely. Runs alternated. "Before" is c5dace37, and "after" is 4eb82398, which also has the pacer's change.

| Pull, in seconds | Before | After |
|---|---|---|
| Four TCP devices | 29.4, 52.5, 103.2 | 11.7, 17.2, 5.3 |
| The same with `fault delay --by 2ms` | 94.6, 54.4, 134.9 | 17.6, 19.6, 6.8 |
| Their ratio | 3.2, 1.0, 1.3 | 1.51, 1.14, 1.28 |
| `file` | 3.03, 7.01, 2.68 | 2.64, 2.31, 2.47 |
| `native` | 3.76, 2.69, 4.26 | 2.84, 2.65, 4.24 |

To take the processors out of the result, a patched copy modelled the separate machines ten times slower: 23 ms for a round to two
devices, 140 ms to all 16, 23 ms more for a change, and 50 MB/s. The times below are a first start's, divided by ten. The limit is 2.8 s.

| Model, 16 devices | Seconds |
|---|---|
| Serial claims | 11.1, 8.0, 9.6 |
| Parallel claims | 5.2, 6.1, 6.4; and 4.9 at a load of 147, with the link 78% busy |

That last run made 10,500 rounds and 38,300 exchanges, including the background threads. The tree took 0.24 s of it, against 1.4 s
with serial tables in an unscaled run. The smaller changes were not timed separately.

### On 49 machines

With the batches, the parallel claims and the parallel tables, a rollout's pull, mount and runc took 19.4 s instead of 88 s, with one load
of each layer. Five or six devices had 30 to 55% steal time, so a round to all took 25 to 35 ms, and a loader sent 60 to 100 MB/s. The
samples showed two further causes, whose fixes came after that run:

- **For 6 s of the 16 s of layers, one thread of one node made small serial rounds.** A batch that races with another of the same pages
  stays undecided, and fell back to single commits. The simulator showed 536 to 588 round trips for 200 such pages. Now the rest of
  the batch shares an attempt again after each single commit, and `PageBatch.RacingInsertsOfTheSamePagesStayBatched` allows under 200.
  That this race was the cause on the machines is an inference from the samples.
- **A pooled image's tree took 1.15 s of a pull's 1.6 s.** Two devices sent it to all 32 nodes, at 200 and 290 MB/s, while the others
  sent 1 MB/s. Single copies would have spread it with less code, but a table must survive a device.

## Wrong guesses

- I expected the writes to limit a batched load. The claims did: 45 ms for each span, under one mutex.
- A layer load first waited for whole batches of 8 MiB. A holder's slow link costs it credit only [while it transfers](slow-loaders.md), so
  behind a slow registry the takeover came after 3.3 s instead of within 2 s, and `test_slow_loader.py` failed. A batch of 1 MiB now leaves as
  soon as the previous one is stored.
- Copying the tree on 24 threads of 2 MiB each tripled the bytes that read sections wait for. The node now reads 16 parts of 1 MiB at most.

## What remains

- A batch makes five rounds to all devices, so the slowest device sets a loader's rate. More batches in flight would cost memory.
- Pages with two copies and no hint, as of a zstd layer or a single pool process, share one open segment, so their claims are serial.
- A pull by tag replaces its outage grant, which takes about 20 rounds at its end.
