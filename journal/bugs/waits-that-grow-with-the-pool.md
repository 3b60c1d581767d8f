# Waits that grow with the size of the pool

**Found by** the model-run test of the limits, with single runs on a virtual machine. No read was wrong. [The design](../decisions/waits-of-large-pools.md) has the
options, the measurements after the fixes, and the remaining waits at 4 TB. The system tests are in `test_large_pool_waits.py`. They delay a system call or stop a
process, instead of using tens of GiB.

## S16: a failover waited for the allocation of a replica

**Symptom.** Device 3 of four was killed as its drain began. Calls waited 4.5 to 5.3 s with 12 GiB, and over 7.4 s with 40 GiB, against 0.4 s without the drain.

**Cause.** One thread, `device-control`, both allocated whole replicas and proposed maps, and only a shard's survivor may remove its failed member. It also punched
unused replicas, and the adoption of a map unmapped them.

**Fix.** The thread `device-files` does all three, in steps of 2 to 8 MiB. The controller cancels an allocation that it no longer plans. **Cost:** one thread.

**Tests.** `test_failover_does_not_wait_for_the_allocation_of_a_replica`, which now delays that thread's `fallocate`, and
`MoveTest.FailoverProceedsAndCancelsTheAllocationOfAJoiner`.

## S15: nodes waited in the kernel for a replica that a device had given up

**Symptom.** On `file`, 100 to 160 nodes had each read all of a pool of 6 GiB, and made 2 lookups/s. An erasure fenced 8 to 22 of them, and a drain 51 to 61.
Lookups took up to 4.8 s.

**Cause.** The device punched the replica's file in one call, which removes its pages from all nodes' page tables. Readers waited in their sections in
`shmem_falloc_wait`, and in the `mremap` that mapped the new member over the old one. Lease threads waited for the mmap lock of that `mremap`.

**Fix.** A punch covers 2 MiB. A surviving member keeps its mapping, so a failover maps nothing. The thread `pool-mapper` clears the old page tables in steps and
then maps a new member, whose reads are messages until then. **Cost:** one thread in each node.

**Test.** `test_slow_unmapping_of_a_replica_fences_no_reader`.

## S15 and J26: reads waited behind a shard's copy

**Symptom.** During a repair or a move, nodes on `file` sent their reads as messages, which took up to 200 ms. On 49 machines, a returning device's moves cut the
index load to a twentieth for 95 s.

**Cause.** Each read became a record behind the copy, and waited for the new member's acknowledgement. The copy's records also queued ahead of all requests.

**Fix.** The source serves reads at once until it sends the copy's last record: invariant 11 of `shard_map.h`. A move's window shrinks when its records queue.
**Cost:** a drain took up to a quarter longer.

**Tests.** `ReplicaWaitsTest`, `CopyWindowTest`, the variant `READ_HEAD_AFTER_COPY` of `models/failover.pml`, and the mutant `read_tail_during_move`.

## Leases and heartbeats waited for a replica's system calls

**Found by** the model-run review of the design. The replica's mutex, which inherited no priority, was held for each `fallocate` and `MADV_REMOVE` of a segment (up
to 11 ms), and for a file check on each tick.

**Fix.** The mutex inherits priority, and is released for those calls: invariant 4 of `segment_memory.h`.

**Test.** `ReplicaWaitsTest.HeartbeatProceedsDuringEachSystemCall`.

## F23: a killed executor's successor waited for its page tables

**Symptom.** With 4 KiB pages, writes and renewals stopped for about 45 ms for each GiB that the executor had written. At 64 GiB, every node was fenced.

**Cause.** Linux frees a process's page tables before it closes its descriptors, and the successor waits for `kServerLock` or for the exit.

**Fix.** From 2 GiB, a child shares the executor's address space, and frees the page tables instead (`address_space_holder.h`). **Cost:** one process. After a
kill, it is a zombie until init or a subreaper reaps it.

**Test.** `test_successor_does_not_wait_for_the_page_tables_of_the_executor`. It replaces a test of the executor's mapped bytes, which assumed another fix.

## Open

- **J26.** A change still waits for the new member, behind the copy. With 160 nodes on four saturated cores, lookups took up to 2.1 s during a drain, with 1 GiB as
  with 2 GiB. Real-time lease threads had 36% of those cores. The writes of up to 2.8 s on separate machines were not measured again.
  An erasure beside 110 nodes and 6 GiB fenced none, but one lookup took 2.14 s while the four cores were never idle. With 100 nodes and 3 GiB, the longest took 0.47 s.
  `KnownDeviceIssueTest.CallDoesNotWaitForTheSlowTargetOfAMove` shows the wait for the new member in the simulator, not the saturation or the erasure.
- **J27.** A map names a new replica only once its memory is allocated, so the copy begins that much after the 2 s: 7.4 s after the failover on 49 machines with
  64 GiB. Naming it earlier would let a store fault in a full tmpfs, which ends a device that may hold the only copy of other shards. Allocating during the 2 s
  would gain only those. Neither was built. `test_repair_begins_before_the_whole_replica_is_allocated` delays the allocation with strace. The paused etcd member has no test.
