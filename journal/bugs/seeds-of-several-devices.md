# Failures of new seeds on several devices

## An id stayed attached after a failover of the root

Only the root's head acted on a closed connection. If it failed before it had replicated the detachment, and no other node ran, the next head
refused the id for `max_silence`, or 4 s. Every device now remembers each id's latest closed incarnation, and an attach revokes that one. An attach
also contacts the root's tail, which on `file` would otherwise see no connection of most nodes.

Detaching at the promotion was the alternative. It would fence a running node after a spurious close, where the chosen rule needs a second process with the same id.

`max_silence` still applies if no device can attribute the close: the host lost power, or the process died within the round trip of its attach. It is [now 1.5 s](silent-node-kept-its-id.md).
**Test:** `RejoinTest`.

## A cut between devices counted against leases

Seed 1008006107. Before each tick, the ticker sends an empty load to both members of every shard, so that a failover stops the epoch. Both answered while only the head could
not reach its tail, and a commit that waited over 1.5 s got its node fenced. A head with unacknowledged records now answers that load through its stream. An idle shard still sends no record.
**Test:** `SlowFailoverTest`. Seed 2500000039, an earlier false fence, no longer failed before this change, so its cause is unknown.

## False reports

| Seeds | Report | Cause in the simulator |
|---|---|---|
| 1008003838, 1008005772 | Wrong bytes of a page | Checksums were off, and only they reveal that a page lost its single copy after its header was cached. They are now on in such seeds |
| 2508007299 | `reuse` | A load is reported when its call returns. Its marker had been settled by then, so the load was not recorded |
| 1509000053 | A join conflicted | The only other node had a stopped clock, and counted as able to fence a node that crashed during its attach |
| 1509000319 | The index was full | The grower was fenced, and the healthy phase inserted before every agent had loaded the level's state |
