# Direct loads from several devices

## Problem

Replicated pools existed only over TCP, where a lookup costs two round trips. On `file`, nodes should load from the devices' memory.
But memory cannot refuse a load of an old term, and a device may return with old contents. `models/direct_failover.pml` shows that
comparing two term words is not enough, and gives six rules.

## Loads

| Question | Choice | Rejected |
|---|---|---|
| What does a failed check do? | The load becomes an ordinary request. The existing client then waits, polls for the map and reports fences, so `DirectReader` has no retry, timeout or error | A second failover loop |
| One address space or one for each shard? | A table of views by shard | Mapping stripes into one range would keep `DirectCache`, but the stripes of the segment tables are smaller than a page |
| When is a mapping released? | Each shard has two fixed ranges, which `mremap` replaces under running readers. Rules 2 and 5 make that safe. The device punches out a removed replica, so a paused node retains no memory | Hazard pointers for each view |
| Where is a replica's reset count recorded? | Hashed into its term word, with the replica id | A field in the map |
| What raises the reset count of a file? | Each start, and the kernel, through a robust futex | Only the start: a killed device's memory can be replaced during the 400 ms before its failover |
| Rule 4, the seal | Not needed. A term changes before its copy begins, and its head was a member of the previous term | |

## Changes

| Option | Verdict |
|---|---|
| TLS, as over TCP | Worked first. Each change passes through the cipher and the network stack four times |
| The rings of one device | They carry executor commands and a redo log, and no terms, slots or records |
| **A byte ring in each direction for each thread and device, below `Channel`** | Chosen. The client, the chain and the result table stay as they are, and no two nodes share a writable word |

## Wrong guesses

- A restored replica kept the term word of its earlier process until it adopted a term. The simulator reused such memory, and found
  stale loads in 3 of 400 seeds. A replica now clears the word first.
- The reset count seemed enough. But a file can be overwritten while its device is paused, and an older copy of the same term has a
  valid word. A replica that serves reads therefore counts its changes both inside and outside its memory.
- `SpinPolicy` never began to poll on a machine whose wake-ups took 0.9 ms, because every wait included one. A device now polls for a
  fixed time after each request.
- The mutant of rule 2 failed 1 seed in 3,000. Preempting loads during a copy made it about 1 in 200.

## Evidence

`commit_benchmark --seconds 1.5 --devices N`, with 16 clients on a quiet machine of 32 virtual AMD EPYC cores. The ranges are of three
runs, of which one had steal time. Each device counts as a whole core.

| Work | One device | Four devices | Two devices: four shards, one copy |
|---|---|---|---|
| Lookups, M/s | 111 to 156 | 50 to 70 | |
| Cores for Tundra's load with `put_async` | 5.3 to 6.5 | 15.2 to 16.4 | 11.0 to 14.0 |
| Tundra's load with `put` | 97% to 100% of it, on 9.4 to 15.9 cores | 22% to 31% of it, on 20 cores | |
| `put`, M/s | 2.4 to 3.1 | 0.48 to 0.60 | |
| `put_async` of uniform keys, M/s | 4.9 to 6.9 | 4.2 to 5.2 | 4.1 to 7.0 |

Both targets are missed: 1.5 times one device's cores, and 20M puts/s on four shards. Four polling threads alone add three cores, and a
put takes two round trips through a chain. Where the devices' time goes at saturation was not profiled.

- The commit that prefetches the words of a request and of a record raised uniform `put_async` on four devices from 2.5 to 3.7M/s to
  the figure above. Other commits lie between the two measured ones.
- A replica has 4 KiB pages, because its stripes are not aligned to huge ones. With `huge=always`, which wastes memory, two clients on a
  loaded machine went from 4.6 to 5.6M lookups/s to 7.0 to 8.1M/s. Loads also take `LinkCache`, not `DirectCache`.

## Not built

`native`. A replica is a sparse image of the whole address space, which a DAX device cannot hold, so it first needs an allocator and an
address translation in the executor. The replicas' stores would also have to be non-temporal, and be checked by the native simulator.
Hardware must provide rule 6: a reset count that rises before a failed device serves a load again, or mappings that fail for good.
