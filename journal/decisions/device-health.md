# What `is_redundant` needs from disks and etcd

**Problem.** A failover writes the map to etcd, and then to each surviving head's disk. An idle pool did neither, so a read-only disk, a
hung disk and a full etcd went unnoticed until the next failure stopped every call. The rule is now that `is_redundant` means that a
failover would succeed.

## Disks

Each device overwrites one unused byte of its map file every 400 ms, with the flags of a save.

| State | Condition | Effect |
|---|---|---|
| Healthy | A write that began within 1 s has succeeded, and none failed or was late within 1.2 s | None |
| Suspect | Otherwise | No move begins or finishes, and `is_redundant` is false |
| Failed | No write has succeeded for 2 s | Excluded, if healthy devices have all its shards. It proposes no failover |

| Option | Why not |
|---|---|
| Exclude a device at its first error, or when its map lags | Under `up`, all devices share one disk. The first to notice would be excluded, the survivors could not save that map, and a harmless fault would stop the pool. The gap between 1 s and 2 s ensures that no device on that disk is still healthy |
| No recovery delay | The first version had none. `FailureOfASharedDiskChangesNoMap` showed that a device was healthy again while its copy of a peer's report still said failed |
| Probe by saving the map again | A failover would wait behind the probe |
| Measure with the clock | After a pause of all devices, each would look failed until its next probe. The monitor counts timer steps |

An excluded device still counts towards the majority, and keeps its etcd member. So three devices survive a failed disk and then a kill.
A device that is excluded [because of a failed link](../bugs/redundant-beside-failed-link.md) does not count.

## etcd

A poll is a transaction whose put never runs. Reading the alarms would miss a missing permission and a stalled log, and a real put would
create revisions in a cluster that nobody may compact.

| Location of a private member's data | Result |
|---|---|
| The disk, with a reserve | etcd's database grows by itself, and a reserve helps neither a read-only nor a hung disk |
| The devices' tmpfs | etcd preallocates 128 MB there, and a full pool would end it |
| A ramfs without a mount point (chosen) | It has no `fallocate`, so etcd's files are sparse. No kill leaves it behind. It needs the privilege to mount, without which the data stays on the disk |

## A new store without every device

A new store gets the newest map M of the responding devices. A later term of a shard serves only after one of its members in M has adopted a
later map: a survivor, or the source of a copy. A device's map is part of its memory. So if every member in M responds with its memory, no
later map has served, and silent devices do not matter. The seed begins a branch, so their maps can never replace it.

A response alone is not enough: an erased member has forgotten the maps that it adopted. That is the mutant
`seed_without_memory_of_members`. `models/map_store.pml` has no replicas, and still models only the case in which all devices respond.

## Isolation from the nodes

Counting only attached nodes' traffic was the first idea. A rack without attached nodes would then never exclude a device, and no node could
join. Counting commands' polls but not their requests would let one command that cannot reach a device exclude all idle ones. So both counts
run, and either excludes.
