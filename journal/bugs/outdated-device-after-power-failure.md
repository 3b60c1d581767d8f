# A device that had left revived its old shards after a power failure

One device was stopped or killed, the pool continued without it, and then the others lost power. Every newer map
had been in memory only. The old map named the returning device as a member, so 141 of 400 gets were stale and a
fencing token repeated. No record on that device's machine could reveal this: its memory was the latest that it had.

Each device now also writes every adopted map to its disk, and starts from the newer of the two copies. A thread of
its own does that, because an fsync before the adoption would put a busy disk into each failover. The price is a
window of one fsync after a failover, in which a power failure of all other devices still has the old effect.

A bare version number on the disk was rejected. If one device alone had seen that version and then lost its memory,
the number would have disqualified every map, and a single fault would have discarded the pool.
