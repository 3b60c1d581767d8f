# A shard's members differed after the last bucket of a level

Of 1,500 seeds with `growth mapped_devices`, four failed `replication`: a node received a stale zero from a level's segment.

A head zeroes free segments and those of single-copy pages, while the tail keeps their bytes. A grower wrote only the level's buckets,
so the members still differed in the rest of its last segment, and a failover or a move changed what that part read as. In all four
seeds the zero lay there, where no slot is. The loads were cache fills, and the buckets had both copies. No lookup was wrong.

The grower now fills and verifies whole segments, which costs less than one more segment per growth. The alternative was an exemption
in the checker, which would have had to know each level's end. Mutant: `skip_level_padding`.

## A false `false_fence` in the same seeds

In seed 2500000478, all nodes crashed while the root's head moved, so their closes were lost. Six seconds later a successor's attach
revoked the crashed incarnation after `AttachRequest::max_silence`, as designed. The checker took it for healthy, because the node's
fault had ended. The fault injector now tells that checker of the crash, and the successor is checked as before.
