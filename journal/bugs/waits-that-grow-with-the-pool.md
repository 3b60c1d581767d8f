# Waits that grow with the size of the pool

**Found by** the model-run test of the limits, with single runs on a virtual machine. No read was wrong. **The fixes are open.** The tests are expected failures
in `test_known_issues_large_pools.py`. They delay a system call or count mapped bytes, instead of using tens of GiB.

## S16: a failover waits for the allocation of a replica

Device 3 of four was killed as its drain began. Calls waited 4.5 to 5.3 s with 12 GiB, and over 7.4 s with 40 GiB, against 0.4 s without the drain.
One thread, `device-control`, both allocates whole replicas and proposes maps, and only a shard's survivor may remove its failed member. `device add` and the moves
after a repair take the same path. On separate machines, repairs began after 4 to 10 s (J27); that this has the same cause is a guess.

Allocate and release on another thread, or in steps of 50 ms (not tried). **Test:** `test_failover_does_not_wait_for_the_allocation_of_a_replica`.

## S15 and J26: nodes wait in the kernel for a replica that a device has given up

On `file`, 100 to 160 nodes had each read all of a pool of 6 GiB, and made 2 lookups/s. An erasure fenced 8 to 22 of them, and a drain 51 to 61. Lookups took up to 4.8 s.
The device punches a hole into the replica's file, which the kernel must remove from all nodes' page tables. Sampled stacks showed readers in their sections waiting
in `shmem_falloc_wait`, because `DirectReader` loads before it validates, and in the `mremap` that maps the new member over the old one. Lease threads waited for
the mmap lock of that `mremap`. Late sections of the start benchmark waited in the same three functions, but that machine was saturated, so its slow starts may have another cause.

A build that checked the term before a load, mapped a new member at a new address and never unmapped fenced no node, and still had lookups of 1 s. A fix must also
unmap and punch in small steps. **Test:** `test_slow_unmapping_of_a_replica_fences_no_reader`.

## F23: a killed executor's successor waits for its page tables

With 4 KiB pages, writes and renewals stop for about 45 ms for each GiB that the executor has written: 0.42 s at 10 GiB, and 0.87 s at 20 GiB on `native`.
At 64 GiB, every node was fenced. An empty pool, or one with huge pages, waits 25 ms. Linux frees a process's page tables before it closes its descriptors, and
the successor waits for `kServerLock` or for the exit.

Detect the death through a robust futex, or drop the entries of sealed segments with `MADV_DONTNEED` (neither tried).
**Test:** `test_page_tables_of_the_executor_do_not_grow_with_the_pool`, which only the second fix would pass.
