# Replicated shards

## Problem

One device was the pool's single point of failure and its ceiling. The layers above `Port` assume one linearizable memory with
revocable ports, and should see a failover only as a delay. No safety argument may use a clock.

## Replication

| Option | Verdict |
|---|---|
| Nodes write both copies | A node's crash leaves them unequal, and fetch-add and permission checks need one executor |
| Raft for each shard | Three copies, and consensus on the data path |
| Read leases instead of a term check | Saves a message of 40 bytes, but depends on clocks |
| A chain of two whose tail repeats each request | The smallest records. But the tail would need the head's table of written lines, and cannot execute on a partial copy |
| **A chain of two whose records carry the resulting words and lines** | Chosen. A copy is then only more records |

## Adding a member

The first design copied in the background, sealed the head, and committed a term with the new tail. A sealed shard waits for etcd,
so an etcd outage during a repair would have stopped the pool. It also needed a second mechanism to track changes during the copy.

Now the term changes first. The tail joins empty, and every call waits for its acknowledgements from the start, so the head can never
be ahead of it in anything that a call has returned. Marking the copy as complete then needs no new term, and may be late by any time.
The costs: reads go through the head's stream during a copy, changes queue behind up to 512 KiB of it, and the death of a tail that is
not complete yet stalls the shard like any other. A new pool gets its second copies in the same way.

## Smaller decisions

| Question | Choice | Rejected |
|---|---|---|
| How nodes learn maps | A waiting link polls one device every 15 ms. The transport then has one kind of exchange | Pushes need a second message type, and polls anyway after a lost push |
| Lost records | A probe after 10 ms without an acknowledgement finds the gap | Retransmission by timer fills the socket of a paused tail without bound |
| Exactly once | Slots with sequence numbers, as in NFS 4.1 sessions. A slot's next request frees its result | One acknowledged prefix for each node lets one slow thread retain every later result |
| Ports outside the root | An unknown incarnation counts as attached | Attaching in every shard costs a round trip to all, for no safety |
| A replica's memory | A sparse image of the whole address space, so `Device` and `Executor` are unchanged | One image for each device needs a port table for each shard, and cannot hold an old and a new copy at once |
| Leases during a failover | The node that advances the epoch first hears from every shard, so a failover is a stall of the whole rack | Extending leases needs all nodes to agree on when the failover began |
| Order across shards | `execute` keeps its order, at a round trip for each change of shard. Twelve call sites use `execute_by_shard` | Weakening `execute` would need a review of about 70 call sites |

## Wrong guesses

- A restored shard detached only the incarnations that it knew. The simulator found that a node then learns of it at its next access
  to that shard, seconds after the pool had recovered (3 of 4,000 seeds). The root now detaches all ports after any restore.
- A lost shard could be restored later. Revocations skip a lost shard, so its old port table would have admitted a revoked node.
  Reasoning found that, not a test. A loss is now final.
- Detaching every link that needs a lost shard seemed enough. But each rejoin starts a recovery, which needs it again, so no value
  would have stayed readable. Nodes now rejoin read-only.

## Evidence

The simulator runs the production links and replicas. It executes each request a second time on one memory, at the moment from which
no failover can undo it, so every checker of a single device applies unchanged. It detects 14 mutants. The missing term check was the
hardest, at 1 seed in 200: each node's lease renewal is a change, which refreshes its map within a tick. Drawing half of the map delays
uniformly instead of logarithmically made it frequent.

`shard_benchmark` runs a link and both members on one thread, without a transport. Processor time, three runs on a loaded machine:

| Work | Result |
|---|---|
| Writes of 256 KiB to one copy; to two | 10.0 to 14.3 GB/s; 5.3 to 6.0 GB/s |
| Reads of 256 KiB | 10.4 to 12.1 GB/s |
| Repair | 3.8 to 5.2 GB/s |
| The buckets of 30 keys, in 8 shards | 8.2 to 8.4 µs |
| 30 slot changes, in 8 shards | 13.4 to 14.3 µs |
