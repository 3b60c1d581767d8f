# Tables are read with `pread`, and each block is verified

**Problem.** A table of 128 KiB or more was verified once and then mapped. [Private copies](../bugs/lost-table-write-served-zeros.md)
covered the first 64 MiB. Beyond that, a disk that changed a block gave a container wrong bytes, and a read error killed the node.

| Option | Result |
|---|---|
| Keep every table in memory | One image may have 2 GiB of tables, so a tenant could exhaust the node's memory |
| Load and evict whole tables | Keeps the span interface, but a 4 KiB read may reload 2 GiB |
| An anonymous region that is filled on demand | A reader that forgets to pin a range reads zeros |
| Store block checksums in the table | A new format, and the pool's copies would be lost at the upgrade |
| **Compute block checksums while opening** | Opening reads the whole table anyway. 8 bytes of memory for each 64 KiB |

`TableReader` has no function that returns unverified bytes. A FIFO cache of 64 MiB holds verified blocks. Tables under 128 KiB
stay on the heap. Users of a whole layer table (a merge, a refetch, a prefetch) share one verified copy while they run.

**Repair.** A failed block marks its table as damaged, which the table store treats as absent. The read that found it opens the
chain's tables again, from the pool or else from the layer tables and the registry, and the other readers wait for it. Tree
tables are deterministic, so the open `TableReader` just switches to the new bytes if all block checksums agree. Those bytes
stay in memory until the chain is closed, because the disk may still be failing.

**Costs.** One descriptor for each open table of 128 KiB or more, up to 8,192. A refetch keeps its layer's table in anonymous
memory until the layer has been idle for 60 s; before, the kernel could reclaim a mapped one.

**Shares.** A tenant could hold three quarters of the table budget and half of `fs.mount-max`, so two tenants could take all of
either. Each share is now half of what the other tenants leave. With three quarters of that remainder, two tenants would leave
a third one only 5% of the budget; with half, they leave it 12.5%.
