# Converting a pool of one device to several

## Problem

`export` and `import` lose versions, pages and the pool's identity. A conversion must keep them, and survive a crash at any step.

## Options

| Option | Verdict |
|---|---|
| Stream the pool from a running pool process | A second protocol, and a handover of the nodes' connections |
| **Write each shard as a device's saved memory** | Chosen. Shards divide the same address space, so it is one `pread` for each range. The devices then take their usual path after a restart of all, which detaches the ports and makes the second copies |

## The commit

The original is retired by the superblock write that begins a restore. That is one durable write under the exclusive lock, so an
application that joins the stopped rack either precedes the conversion's lock or is refused. A marker file alone would have left a
moment in which both pools accept writes.

Running the original's usual start first, to raise its fencing tokens, would have made its snapshot stale, so that a power failure
during the copy needed a restore. The same two steps write into the copy instead.

On several machines, a device discards its memory when the others have another pool. The conversion therefore requires that all
other devices run and are empty.
