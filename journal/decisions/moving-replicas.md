# Moving replicas

## Problem

A device that returned late stayed empty, and the number of devices was fixed. Both need a replica to move while any one device may
still lose its memory, so a shard must keep two complete copies at every step.

## The move

| Option | Verdict |
|---|---|
| Remove the member, and repair | One copy for as long as the copy takes |
| Seal the head, and swap members | A sealed shard waits for etcd |
| The head feeds the tail and the joiner in every move | After the head has left, the other two may differ in their last records |
| A third member within the same term | A read at the tail can return a change that the joiner lacks, and a later failover loses it |
| **The member that stays feeds the joiner, in a new term** | Chosen. The last step only drops the other member, and the stream continues. With [single-copy pages](single-copy-pages.md), the tail always feeds it |

A stream therefore outlives a term, and a record carries its position at the head. Reads wait for the joiner during a move, as during a
repair. The simulator moves replicas under all device faults, and detects the three mutants of these rules within 100 seeds.

## Who decides

A device proposes a move only to itself, one at a time, when the pool is redundant and the device has been live for 2 s. It takes from
a draining device first, and else evens out heads, then tails, and then all replicas including the root's
(without that step, a drain ended at 7, 6 and 5). The sums of their squared counts fall with each move, so they end.

A command sends one change of the device list with the version of the map that it has checked. So its checks and the change are
atomic, and a late request has no effect. The command holds no state, except that a local `device add` extends the rack's published
addresses last: a repetition thus finds the unfinished device.

Settings win over the map for the devices that they list, because `up` draws new addresses for a kept pool. No shard is split for a new
device, since nodes cache the ranges.

## Wrong guess

Devices first ignored a drained peer completely. Its etcd member was still a voter, so after one more failure they saw only one
member, and never replaced any. Only the controller ignores it now. A system test that erased a device during a drain found this.
