# Devices with less memory than two full copies

## Problem

A tail holds its whole shard, and a head only what has two copies. The manual therefore allows a device little more than 1/N of the pool. Six
reproductions showed that such a pool served only until its first failover, restart or shortage, and that a cgroup's limit was enforced by the OOM killer.

## Knowing what is available

| Option | Verdict |
|---|---|
| Read the cgroup's files at each claim | Rejected. It is exact, but reads `memory.stat` under the replica's mutex, which leases need |
| Count only the device's own allocations | Rejected. Devices, etcd and nodes share a cgroup under `up` |
| **A thread measures every 50 ms, and a claim charges an atomic budget** | Chosen. A refusal reads no file |

Between two measurements, each of N devices may take 1/N of what was available, since all may share a machine. Segments leave a headroom of 64 MiB
and 1/128 of the limit, for heaps, sockets and page tables. Tails leave half of that, and a restore none, so that processes which have grown since do not
prevent a repair. The headroom is an estimate, not a measurement.

## Getting memory back

A refusal raises the device's count of shortages, and each head then releases its free segments, one for each tick. Releasing at every failover was rejected,
because it punches the file that direct readers load from, even if memory is plentiful.

A head could give a value the memory of a page's second copy. That was rejected, since the page would silently have one copy. The node evicts instead. It
recognises a refusal by the result of its compare-exchange, which is its own operand, so the protocol is unchanged. It then skips that shard's other segments.

Without a reserve, a pool whose segments all hold some garbage could never be compacted. Claims of writers therefore leave one segment's memory. That
also applies to a free segment that still has its memory, or writers would take what each cleaning frees. The budget alone
[cannot guarantee that reserve](../bugs/writers-took-the-cleaning-reserve.md), so a claim also checks the file system, and cleaners may use half of the headroom.

## Not built

A repair needs room for one whole shard. A pool that is full of single-copy pages has none after a restart of all devices. A returning device also
gets only tails, so the others hold all second copies of values.

| Option | Verdict |
|---|---|
| Repair first the shards whose head is a former tail | Helps only after one device's restart |
| A head drops its single-copy pages when no repair fits | Breaks the promise that a restart keeps them, and needs a transition that sets `has_lost_pages` |
| A tail allocates its segments on demand | A tail cannot refuse a record, so it would end where a write should fail as `full` |
| The new member omits pages, and becomes the head after its copy | Exact, and restores the earlier placement. It needs a transition that swaps two members, with its model |
