# Controlling a pool of several devices

## Problem

The chains of `core/fabric/shard` are safe under any sequence of legal map transitions. Something must store
the map, decide when to change it, and survive the same faults as the data: any one machine killed, paused,
cut off, or back with an old or empty disk. A failover has about 1.5 s.

## The store

| Option | Why not, or why |
|---|---|
| gRPC client of etcd | Loads gRPC's threads and reconnection backoff into each device, and needs etcd's proto files |
| **JSON gateway through libcurl** | Five calls of about ten lines each, with one timeout per attempt. It cannot use etcd's user accounts |
| Watch or poll the key | Not needed: heartbeats carry newer maps, and a failed compare-and-swap returns the stored one. One read a second only checks health |

A follower forwards a proposal to its leader once. If that leader is paused, the request waits for 7 s
although a new leader exists after 0.3 to 0.6 s. So attempts time out after 250 ms, and get longer only after
four failures. In a first run on a loaded machine, the failover took 0.37 s after a pause of a follower's
device, and 0.61 s after a kill of the leader's.

The rack's authority discards its key, `pool.pem` is only a server certificate, and etcd 3.4 uses one peer
certificate in both roles and checks host names. Rather than add files to the credentials, each device derives
an authority from the key in `pool.pem`, and signs a certificate for its own address.

## Members never reuse a disk

The first plan replaced a member while a quorum exists, and started from the disk otherwise. The second half
lets an old disk vote exactly when nobody can check it. It also needs fsync, whose latency on a busy disk
would be part of each failover.

Every device saves the map before it adopts it, so etcd holds nothing that the devices lack. A member
therefore always starts empty, without fsync. Without a quorum, device 0 declares a new cluster, and the
device with the newest map fills it. The price is that this needs every device. A restart of all devices needs
them anyway, since only a restarted device proves that its replicas have ended. The same rule refills an
operator's etcd that was emptied or restored from a backup.

`models/map_store.pml` found a hole in the first version of that rule. A device reported version 1, then learnt
version 2 from a peer, which lost its memory and reported none. The store was filled with version 1. A device
now adopts no peer's map while it sees an outdated store.

Members on the first three devices only would stop failovers after two permanent failures among four devices,
although the data had been repaired in between. So a device without a member replaces a silent one after 1 s.
It joins as a learner, which keeps the voters at three: see [the bug](../bugs/one-device-destroyed-the-etcd-quorum.md).

## Decisions without a leader

Each device plans from the same reports, and proposes new replicas only for itself. There is no controller
election and no command message, and a heartbeat request changes nothing, so `status` uses the same request.

- One threshold for a failed link was wrong: when a device dies, the first observer's timeout makes one link
  look failed, and the tie-break can exclude the observer. A device fails at 400 ms of silence towards all, and
  a single link at 700 ms.
- Random faults in virtual time lost a shard. One member was erased, and the other restarted within 150 ms. A
  third device still had the erased member's report, and removed the restarted one, whose memory was intact.
  The first guess, a late compare-and-swap, was wrong. Only the survivor now removes a restarted member.
  3,000 seeds then passed.
- A device that no node reaches detects that itself. Waiting links poll all devices in rotation, so polls on its peers for
  750 ms without any request of its own prove the cut. Reports by nodes would need a new message and a vote among nodes. The
  state lasts until a node's next request: otherwise the polls would end with the failover, and the repair would use it again.
- After a restart of both members, the memory with the higher stream position wins. That detects one old
  memory, but not two, so devices also keep the records of a single pool.
- Copies do not move back to a device that returns late. A chain has two members, so a move would first give
  up the second copy.

`models/failover.pml` checks the chain with a streamed copy, repeated requests and restores: 0.37 million
states with four terms, and 4.9 million with five.
