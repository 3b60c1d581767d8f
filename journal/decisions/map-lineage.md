# Which map may take a device's replicas

## Problem

Adopting a map deletes the replicas that it does not name. A device adopted any map with a higher version or another pool id, and any
process that claimed an id could write one. Six ordinary mistakes thus destroyed a pool that had two good copies; `journal/bugs` has each.

## Design

1. **Descent** (`lineage.h`). Each seeding of a store begins a branch with a random id, and so does the replacement of a pool. A map lists its
   last 32 branches with their first versions. A device adopts only a descendant of its map.
2. **No loss of a held replica** (`lineage_check.h`). A fork of a stopped pool does descend from the others' map. So a device also refuses a map
   that lists one of its replicas as a complete member of a lost shard or replaced pool. An excluded replica is not listed, and blocks nothing.
3. **Contradicting devices are silent to each other.** The majority rule then stops the joining side, without a new state. A side
   without any replica forgets its map.
4. **Identity** (`RackView`). Reports name the process at each address. A process acts if a majority names it, proves a loss if every live device
   does, and exits if its peers have reached another one while it ran. That test compares heartbeat numbers, and needs no clock.
5. **A key for each set of processes** (`store_key.h`) in an operator's etcd.
6. **The rack directory** (`device_identity.h`) refuses a start that would leave a kept device unused.

## Options

| Option | Why not |
|---|---|
| One random lineage id | It cannot tell a device that missed a seeding from a fork |
| A branch for each proposal | It also detects the limit below, but a rebalancing has dozens of proposals, so a paused device would soon fall out of any bounded list |
| A new map format and protocol version | It stops the rack, and 0.3.0 deletes the replicas beside a map that it cannot decode. Nodes need no lineage, so theirs is unchanged, and devices save a second file |
| The pool id in the etcd key | Cloned machines have the same id. Both racks would survive, but overwrite the key in turn, and neither could fail over |
| A marker file for the machine's role | Directories of 0.3.0 lack it. The saved maps already show the role |
| Dropping the reports that contradict a process's identity | A duplicate that one peer reaches would not see the dispute, and would prove a loss |
| A foreign device counts as empty | Two machines with a wrong disk would lose a shard for ever |

## What the checks found

- `models/map_lineage.pml` (1.17 million states, six mutants) let a forked device seed its map while a duplicate hid the device with the replica. A seeding now needs undisputed identities.
- In virtual time, a restarted device heard the duplicate before it heard the third device, saw no dispute, and marked two shards lost. A loss now needs the
  confirmation of every live device, not only the absence of a dispute.
- The extra heartbeat at the start shifted the random numbers of `NoExclusionFollowsAConfirmation`. It then failed with an outage of 50 ms, because it counted its
  100 ms from the store's change, whose responses it drops. It now counts from the first adoption, and allows no outage before that.

## Upgrade

Reports have new optional fields. A report of 0.3.0 confirms any process, no branch is begun while one takes part in a seeding, and running
devices keep the earlier key until all have stopped. If the pool has no replica left beside such a device, the upgraded ones
forget their maps, and the new pool has no lineage. `devices-0.3.0.tar.xz` has two kept pools of that release.

## Limits

- With an operator's etcd, [no map changes while two devices are silent](../bugs/restored-etcd-beside-a-silent-device.md), since a restore may have hidden their newer one.
- A fork of a device that holds every shard, made while all others are stopped, is a valid successor.
- A device with current replicas that is more than 32 seedings behind needs `down`. Each seeding needs every device that is not drained, so only a restored machine can be.
