# Stale and torn pool files

## Problem

A pool file on a disk that lost its unsynchronised writes, without a reboot, was served again: 1,483 stale keys and
964 repeated fencing tokens, and `check` passed. So was an older copy that had been put back. An older state is
consistent, so nothing inside the file can show it.

## Options

| Witness | Misses | Refuses wrongly | |
|---|---|---|---|
| Refuse every file that was not closed cleanly | A clean older copy | After each kill of the pool process, which must keep every value | Rejected |
| The file's `ctime`, against a time stamp inside it | A lost write, a block-level snapshot | After `chmod`, `mv` or a clock step | Rejected |
| An extended attribute | `cp -a`, `mv`, and lost writes, which take it along | Never | Rejected |
| A mapped file on the root file system | Little | Never, but its write faults can wait for the journal on a lease thread | Rejected |
| A counter mirrored in `/dev/shm` | Anything across a reboot | Never | **Built** |
| A synchronised file beside the pool | A copy from the same run, or of the whole directory | Never | **Built** |
| The epoch that each running node remembers | A rack whose nodes have all restarted | Never | **Built** |

The rejected ones were judged on paper. Each of the last three refuses only what is provably older, and each covers
the others' gaps. A file that was in use at a reboot was already refused by its boot id.

The pool process raises the counter for each frame with an atomic, before it answers, so the loss of a single
acknowledged commit shows. On the mapped file the ticking node raises it, and so does each attach and departure.

The witness is named by a random number that the pool gets at its first use, not by the pool id alone. Two
conversions of one format-2 file are then two pools, and neither is refused.

## A clean stop

Only a pool process synchronised the file and cleared its boot id. On the mapped transport nothing did, so every such
file was refused after a reboot. Now the last node that leaves does it, and `down` does it for processes that were
killed. The slow steps hold no lock: the mark is written only if the port lines, which every attach changes, are still
the same afterwards. Holding the exclusive lock throughout was simpler, but a node that is paused in `fdatasync` would
block every join.

The mark holds a checksum of all words before the segments, in the header and in the trailer. A copy that begins on a
stopped file and ends on a running one is thus refused. The segments are left out, because they are 250 times larger and
their objects have checksums of their own. At first every open verified it, and `StrayStoreTest` showed that one stray store
after the last leave then took the whole pool out of service. It is now verified only after a reboot, a copy or a move.

With 1.6 GB of index on tmpfs, on a busy machine, `down` took 0.71 s and the first `up` with a new boot id 0.73 s
(medians of four and three runs). Both are linear in the index. At first each daemon repeated the launcher's verification,
inside its start timeout of 20 s. A verification is now recorded in `/dev/shm`, under another name than the witness, so
that inspecting a stopped copy cannot vouch for a file that lost writes. The two marks are compared even where the
checksum is skipped: an interrupted copy onto the original path was accepted without that.

## A new /dev/shm in the same boot

A restarted container has the boot id of its host, and no volatile witness. A file that had lost writes was served.

| Option | Why not |
|---|---|
| Map `FILE.progress` and update it with every change | The file system that loses the pool's writes loses these too |
| Synchronise it periodically | The writes of the last period go unnoticed |
| Recognise the mounted file system | Every container has new mount ids, and Linux has no generic id of a superblock's lifetime |
| **Refuse a file in use that has neither a witness nor a live writer** | Built. An intact file of a killed container needs `restore` too, unless its `/dev/shm` persists |

The first three were judged on paper.

## Files that 0.1.0 stopped

They have a foreign boot id and no attached port. A power loss soon after `down` could have torn them, so they are
verified once: every object, and for format 3 also that no closed segment has bytes that are neither linked nor garbage.
The opposite difference is legitimate after an audit. The tokens are raised to the clock, as in a restore.

Three nodes of each release wrote, erased and failed conditional puts, and in every other run one was killed. Then
random pages were replaced with those of a copy from 200 ms earlier.

| | Format 2 | Format 3 |
|---|---|---|
| Intact files refused | 0 of 16 | 0 of 16 |
| Accepted with 1 old page | 3 of 12 | 0 of 12 |
| Accepted with 8 old pages, or half of those that differ | 0 of 24 | 0 of 24 |

An old index page whose objects are intact looks like a few erases and failed puts, and format 2 counts no garbage. In
format 3, old and new objects of equal size in one segment cancel out.

## Restoring

Restore used to trust the segment words and the index. In a torn file a segment could be free while slots referenced it,
and a key could have a slot in each of its buckets. It now keeps only slots whose objects verify, derives the segment
words from them as the conversion of format 2 does, and zeroes the other control words. Old slots may reference every
segment, which would leave the cleaner without a destination, so it then empties one into the gaps of the others. The first
version ignored the gap after a segment's last value, and left a 2 MiB pool with 50 small values full.

`rackpool restore` marks the file as unusable, gives it a new id, revokes every port and then clears the mark, so an
interrupted restore serves nothing. Adding a constant to the token counters would repeat tokens when one copy is restored
twice. They are set to the time in nanoseconds instead, which no counter can have reached.

## What remains

A cleanly stopped copy is served if it is put back together with its witness file, or without one, after a reboot or on
another machine, and no node has survived. Nothing is left then that could know better.
