# Atomic publish

## Problem

A node that died between two publishes left half an update, even under a lock. The goal was up to 64
keys with conditions, where readers see all or none, never wait for a dead writer, and lose under 2%
while no transaction runs. It had to work with a cleaner that moves any object, and with a rollback that
trusts nothing in the failed node's segments.

## Options

Only the last was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Lock the keys, write a redo log, and let recovery replay it | Readers wait for a dead writer, for up to 2 s |
| Markers that point to a record in the writer's segment | The record holds the only reference to the old value, and lies in the writer's fault box. A wild store would destroy another node's saved value |
| Keep the old slot with a lock bit, and put the new word in a second slot | A slot has no spare bit, and an update could fail for lack of a free slot |
| **Markers that name a descriptor among the control words** | Three more atomics a key, since control words take no plain stores. Any node can finish or abort a transaction from the descriptor alone |

A marker is a tentative slot, so a lookup's fast path does not match it, and finds it on the miss path. A
marker in an empty slot doubles as the tentative word of the insert protocol.

## What a batch sees

One commit instant orders each key, but a batch can still read one key before that instant and another
after it.

| Option | Verdict |
|---|---|
| Load a global commit count before and after every batch | One more round trip for every batch over TCP |
| Reload all slots after every batch | The same, and half as many instructions again |
| **A header bit marks atomic publishes, and only a batch that finds one confirms itself** | Four instructions of 720 otherwise |

The confirmation loads the commit count. If that has not changed since the session's previous confirmation
and the batch met no marker, the batch stands. Otherwise it repeats until two passes find the same atomic
versions. A large batch could repeat for ever under a stream of transactions, so from its third repetition it
pauses new ones, for at most two epochs if it dies.

**Erases were dropped.** The first interface had them. An absent key has no header to carry the bit, so
every batch with a miss would need a confirmation, and comparing two passes cannot see a key that was inserted
and erased between them.

### That was wrong beside plain writes

Dropping erases from the interface did not remove them from programs. After an atomic move, an erase or a plain put
replaces the atomic header, and a batch that had read the target before the commit then saw no reason to confirm
itself. The model ran its reader and its plain writer in separate scenarios, and the simulator's and torture's
groups got only atomic publishes.

| Option | Verdict |
|---|---|
| Confirm every batch by the commit count | One ledger anywhere in the rack would double every batch |
| Compare all versions of two passes | A key can be inserted and erased between them, and one hot plain key fails every comparison |
| A nonce in each emptied slot | Only probably right, and a new format |
| **A put or an erase that replaces an atomic version counts itself first** | A stream of pure transactions costs unrelated batches no further pass, as before |

`batch_validator.h` has the argument. The counts share one word, which every batch loads after its last slot. Through
a link it is the last line of the request for the buckets, so it costs no round trip. Moves anywhere in the rack make
batches take a second pass. 184 stripes by key hash then keep most of them from a third, and from pausing transactions.

Instructions for each key, by callgrind, with no transaction running:

| Call | 6075d56 | Now |
|---|---|---|
| Batch of 1 | 1,078 | 1,077 |
| Batch of 2 | 905 | 945 |
| Batch of 16 | 628 | 632 |
| Batch of 256 | 597 | 598 |
| `put` | 2,816 | 2,822 |

That was 4.4% for a batch of 2. Through the shared library, and relative to 6075d56:

| Change | Batch of 2 | Batch of 256 |
|---|---|---|
| None | +4.5% | |
| Ask the port for its group size only above 64 keys, and do not copy the arguments | +2.4% | 0.0% |
| Also select both buckets in one loop (not kept) | +1.8% | +1.7% |
| **Also inline the group once more for batches below 16 keys** | +0.6% | +0.1% |

One thread's batches of 32 unrelated keys, 9% of them absent, ran at 8.6M keys/s alone, 7.2M beside 10,000 moves/s, and
4.1M beside 417,000 (one run, on a busy machine).

Torture did not detect the old defect at first, in four runs: a direct port reads four keys in about 100 ns. With
511 lookups between two keys it reports 17 or 18 torn batches in 8 s on two cores.

## When a writer aborts another

Tentative inserts get 8 polls, which is about 50 ns on a mapped pool, while placing 64 markers takes
microseconds. One hot key would abort every attempt. A writer therefore retries six times, four of them
after a sleep, before it aborts. A slow node can still lose every race, and gets `timeout` after a lease;
protecting it would let it throttle the fast nodes. A cleaner aborts at once.

## Checks

`models/transaction.pml` has 4.4M states and ten variants that must fail. With the cleaner, the plain writer
and a crash all in one run it has 36M states and takes a minute; that passed once, and is not part of the tests.

The simulator fails a node at every step of three transactions (2,400 runs) and detects twelve mutants.
Four more were written and removed, because random seeds reach them too rarely for a test: recovery of a
live owner (1 seed in 600), confirmation by the count alone (none in 700, one in a longer search), a reused
serial number, and a status that recovery does not reload (neither in a minute's search). The model has
variants for the first two.

All four are mutants again. Seeds find the second. `TransactionRace` finds the others, by running the owner's steps before
each word operation of another node in turn. With the erasing writer and the export, the model has 20.7M states and
sixteen variants.

- The simulator found that `put_batch` on a full pool waited up to five leases for each of its allocations,
  in 3 of 3,000 seeds. It no longer waits after a refusal.
- Torture found that a repeated batch left the bytes of an earlier pass behind a shorter value.
- The mutant that skips the rollback of transactions survived at first, since any writer settles a marker by
  itself. The healthy phase now requires every descriptor to be free.
- The first rollback took four round trips for each descriptor. It now takes five for all of them.
- Random seeds caught the two mutants of the cleaner about once in a thousand, and an unrelated change lost them.
  A script now kills a transaction behind its marker and then cleans that segment.

## Cost

`bench/index/benchmark.py --steps atomic` on an idle 32-core machine, 16M uniform keys, three runs:

| Load | Millions of keys a second |
|---|---|
| Atomic publishes of 2 keys | 36.0, 36.1, 36.5 |
| Of 8 keys | 42.0, 42.9, 43.2 |
| Of 64 keys | 48.1, 48.1, 49.0 |
| Batched lookups before them | 215, 216, 218 |
| Batched lookups after them, each with a confirmation | 208, 214, 215 |
