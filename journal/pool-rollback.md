# A pool that went back in time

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

## Restoring

`rackpool restore` marks the file as unusable, gives it a new id, revokes every port and then clears the mark, so an
interrupted restore serves nothing. Adding a constant to the token counters would repeat tokens when one copy is restored
twice. They are set to the time in nanoseconds instead, which no counter can have reached.

## What remains

A cleanly stopped copy is served if it is put back together with its witness file, or without one, after a reboot or on
another machine, and no node has survived. Nothing is left then that could know better.
