# Two bad memories of one shard served stale values

After a restart of both members, the higher stream position won. With one old and one empty memory, or two old
ones, the winner was old: 67 of 400 gets returned an overwritten value, and the pool reported full redundancy.

A device now omits every replica that its machine knows to be old, so the shard is reported as lost.

- Each replica counts its changes in a `SessionRecord`, as a pool file does. A replica that is behind its record,
  or has none, is old. A missing record covers both a reboot and a replica that was dropped long ago.
- A snapshot restores the records after a reboot, but only once: its random id then gets a retired
  `GenerationRecord`. A counter for each device was rejected, because a moved rack directory or another machine's
  record could have made a current snapshot look old.

The first guess was that a fix needs a third device that remembers the tail's position. Only a rollback of whole
machines, with their records, would need that.
