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

All were judged on paper. The test in guests pauses and kills a formatter, but cannot produce an exact collision. If the
formatting host restarts, the operator still has to zero the first 2 MiB.

## A device that is missing

A pool process that started before `/dev/dax0.0` existed created a regular file of that name, and served a pool of its
own. The same happened to a pool file whose file system was not mounted yet. Both are refused now. A file on tmpfs is
still created again, because a reboot always deletes it.
