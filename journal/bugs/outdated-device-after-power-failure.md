# A device that had left revived its old shards after a power failure

One device was stopped or killed, the pool continued without it, and then the others lost power. Every newer map
had been in memory only. The old map named the returning device as a member, so 141 of 400 gets were stale and a
fencing token repeated. No record on that device's machine could reveal this: its memory was the latest that it had.

Each device now also writes every adopted map to its disk, and starts from the newer of the two copies. At first only a thread of
its own did that, which left a window of one fsync after each failover. Now a head writes the map before it serves a term that
may lack an earlier copy. To keep a busy disk out of the failover, that write overwrites one of two allocated slots with
`O_DSYNC`, so it needs no journal commit, and heartbeats never wait for it.

A bare version number on the disk was rejected. If one device alone had seen that version and then lost its memory,
the number would have disqualified every map, and a single fault would have discarded the pool.
