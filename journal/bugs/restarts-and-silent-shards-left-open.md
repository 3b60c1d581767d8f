# Open: silent shards, and devices that restart

**Found by** the model-run tests of several devices. These options were read from the code, and none was built.

## S8: a command blocks for 30 s while both devices of a shard are silent

The node's call waits for `kMaxFailoverWait`, and its heartbeats keep the command waiting. A `put` that exits with 4 must have taken effect once or never.

| Option | Why not |
|---|---|
| The command gives up after 5 s | The node still repeats the put when the shard returns, and can then overwrite a later, confirmed value |
| A `kMaxFailoverWait` of 5 s | The test would pass, but every node would lose its locks in any longer failover, as during an election of etcd |
| The node probes all shards before it starts a command | Commands that need only healthy shards would fail too, and one that has started still waits |

A fix needs a cancellation that the commit checks before each compare-exchange, and a reply that does not wait for the blocked thread.

## S4: a restart of both devices of a shard fences every node

A restored replica lacks the results of the latest requests, and the last one may be half applied, so a repeated request could take effect twice. A fix needs
the result table and an undo record in the replica's file, which changes its format and adds stores to every change.

## S10: a device that returns loses its single-copy pages

It returns as an empty replica, because the head has changed segments since. Keeping pages needs a copy that compares each segment's generation with the
returning memory, which changes the protocol between devices.
