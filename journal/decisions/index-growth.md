# Growing the index

## Problem

A larger index took an export, a stop and an import, which killed the containers and emptied the image cache. The index must grow
at least 16-fold under load, on every back end, while any process may fail.

## Decision

The index gains up to three further levels, in which each key has two more buckets. No slot moves.
`src/core/node/index_growth.h` has the steps, and `models/levels.pml` their model.

| Option | For | Against | Outcome |
|---|---|---|---|
| Levels in segments | Cleaners, transactions, audits and scan cursors keep their slot offsets | A miss loads two lines per level. Three growths at most | Built |
| Splitting buckets, as DLHT does | Ends with one table | Every holder of a slot offset needs a rule for moved slots, and so do resumable scans | Not built, so not measured |
| Levels in reserved, sparse control memory | No directory and no label | A DAX device is not sparse: a small pool's reserve would equal its size | Rejected |
| Contiguous segments | No directory | Must evacuate particular segments, which may be pinned or open | Rejected |

- **Size.** A level takes the request, but at least quadruples the buckets if half of the available space allows. Later requests
  that fit only raise the recorded capacity. Small steps thus reach 64-fold, where exact levels would end after three steps of 10%.
- **Completion.** The ticking node activates a published level, and the recovery frees the segments of an unpublished one. No step
  is left for a repeated command.
- **Directory.** Two replicas in control words, with a check in each word. A joining node repairs one from the other, and a lost
  permission word of a level from the directory. No claim or audit takes a listed segment.
- **Stray stores.** The executor accepts only compare-exchanges in a level. The grower reads each segment back after sealing it.

## Lookups

`growth_benchmark --only lookups`: one thread, uniform keys, capacity 8M, medians of 9 alternating rounds, on a shared virtual machine.
Each figure is the time in an index that grew from 0.5M over that in one created at 8M, as the range over 0.5M, 1M and 8M keys.

| Order of the levels | Back end | `get` | Batch of 32 | Absent, single | Absent, batch |
|---|---|---|---|---|---|
| One at a time, the one with most recent hits first | `file` | 1.00-1.22 | 0.98-1.18 | 1.75-1.89 | 1.94-1.96 |
| All at once, unless one level has 3/4 of the hits | `file` | 0.96-1.14 | 0.99-1.38 | 1.31-1.39 | 1.96-2.00 |
| All at once | `native` | 0.96-1.01 | 1.35-1.40 | 1.10-1.16 | 1.70-1.85 |
| **Chosen:** batches by the first rule, single lookups by the second | `file` | 0.94-1.11 | 1.01-1.22 | 1.29-1.40 | 1.94-1.98 |
| | `native` | 0.99-1.10 | 0.97-1.30 | 1.11-1.18 | 1.83-1.89 |

The newest level first would be wrong just after a growth, when every key is in the oldest. Over a network all levels share one round trip.
A `put_async` loads every level, and takes 1.03 to 1.28 times as long.

**A batch of absent keys misses the target of 1.5.** It is bound by random lines, at about 50 ns each, and loads four in place of two.
A vectorised check of the buckets did not change the ratio. Only moving slots, or a filter in each node, would.

## A pool that has not grown

Instructions per key by callgrind, on `file`, over 16,000 keys. The last column also includes the growth of the pool's size and other
changes of the same day.

| Call | Before | With levels | With the vectorised check, and one copy of the hash loop |
|---|---|---|---|
| `get` | 1,245 | 1,266 | 1,285 |
| `get_batch` | 739 | 746 | 753 |
| `get`, absent | 1,029 | 1,065 | 929 |
| `get_batch`, absent | 631 | 623 | 494 |
| `put_batch`, overwriting | 1,910 | 1,921 | 1,891 |
| `put_batch`, inserting | 3,351 | 3,410 | 3,346 |

A second copy of the hash loop kept GCC from inlining XXH3's last step, which cost a `get` 9 instructions.

## Under load

`growth_benchmark --only load --clients 9 --capacity 32000000`: ten lookups per put, Zipf keys, from 2M to 32M, on 12 shared cores.

| Run | Lookups/s before | During | After | Growth took |
|---|---|---|---|---|
| `file`, paced at Tundra's rate | 20.5M | 19.9M | 19.6M | 0.63 s |
| `file`, unpaced | 35.5M | 33.3M | 32.9M | 0.84 s |

In three more runs on `file` and five on `native`, the machine was overloaded, and reached 5M to 12M before the growth. The rate during it was
0.79 to 1.49 times that, which is mostly noise. No call failed. The longest step of 1,408 operations during a growth took 113 ms.

## What went wrong

- One grace period seemed enough. But an agent stores its lease before it loads the state, so it can acknowledge an epoch without
  knowing the level. The model and the simulator both find that.
- `grow_index` first returned when its own node knew the level. Another node then refused a key for a few more ticks.
- Two more loads in every renewal took a simulated rack of 160 nodes past its step limit. Agents now load the state once in 8 epochs.
- Random seeds rarely show a node that lacks a level, because it needs a lookup at that moment. The checker now compares each node's
  levels at the activation.
