# Formatting a shared device

## Problem

Every host runs a pool process or its standby, so all of them may find the device empty at once. Hosts have no atomic
operation in common until a pool process serves. The first claim was the fast path of Lamport's mutual exclusion alone.
It was safe, but needed an operator to zero the device in two cases: contenders that overlap can all lose, and a formatter
that is killed keeps the claim.

## Options

| Option | Result |
|---|---|
| Lamport's slow path | Needs a flag for each host, and hosts have no index before the pool exists |
| A delay alone (Fischer's algorithm) | Always has a winner, but a paused host becomes a second one |
| **That delay as a filter before the fast path** | Built. Safety needs no timing. All lose only if one was paused for 100 ms and then overlaps the other's four accesses |
| Take an old claim over after a timeout | A paused formatter would resume and zero a live pool |
| Let a host pass a gate that holds its own token | Unsafe: a loser may have written the gate last, and would win on its retry |
| **An owner word, which only the winner writes** | Built. It names the boot and the device's inode, so `flock` proves that the formatter is gone |

All were judged on paper. The test in guests pauses and kills a formatter, but cannot produce an exact collision.

A reboot changes the formatter's token. A token made of the host's lasting identity would let two clones of one disk
format at once. So the formatter writes its token to its own disk, and a later boot adopts it only while it owns the claim.

## A device that loses its memory

A container's page tables reach the device without any software, so only its own host can stop it. The node did that, and
the mount keeper now does it too, for a node that is paused or dead. Two cases remain, and no protocol can close them. A
blank device holds no trace of its users, so a host that never used it cannot tell it from a new one. And a host that is
frozen as a whole resumes its containers together with its monitors.

The keeper first read the pool id through the fsdax device, for which the kernel invalidates no line. A stale id would have
kept the mappers alive. A monitor now treats a pool that it saw in its own device, and sees no longer, as lost.

Both monitors read through the rack's link, which any command with another `--pool-file` redirects. They then revoked the layers
of an intact pool. The node now resolves the link once. The keeper can outlive a move to another device, so it follows the link,
and monitors every device that the link has named. It first monitored only the latest one, and so missed the loss of a pool
that containers still mapped. `rackpool node` and `rackpool pool` also refuse to redirect the link while a process of the rack
uses it: a mistyped path used to break every later command there, or to create a second pool.

`std::filesystem::equivalent` fails for two devices, so every `rackpool node` on a device removed the link and created it again.
A concurrent process could find it missing. Paths are now compared by their inodes.

## A device that is missing

A pool process that started before `/dev/dax0.0` existed created a regular file of that name, and served a pool of its
own. The same happened to a pool file whose file system was not mounted yet. Both are refused now. A file on tmpfs is
still created again, because a reboot always deletes it.
