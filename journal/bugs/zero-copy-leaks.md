# DAX mounts that showed reused memory

A DAX mount is a set of page table entries for the pool. Two faults let those outlive the bytes that they were made for.

## A pipe outlives the mount

A container can `vmsplice` a mapped file into a pipe, which then holds references to the pool's pages. On Linux 6.12 the layer
was unmounted all the same, its device removed and its pins released, and the pipe later yielded another tenant's values.

In the source of Linux 7.3, `erofs_evict_inode` calls `dax_break_layout_final`, which waits uninterruptibly for every page that has
more references than mappings. The block device is closed only afterwards. So "a pin lasts as long as its device" is enough there,
and a guest confirmed it. Debian's EROFS module of 6.17.8 has the call and that of 6.16.3 lacks it; only 7.3 was run.
Older kernels get the ordinary
mount. They also never remove a device, so the layers that an earlier release has mounted stay pinned until the host restarts.

The wait brought three hazards of its own. The first test of it hung, with the old code and with the first fix.

| Hazard | Answer |
|---|---|
| Mounting a device again waits for its earlier unmount, so one tenant's pipe would block later starts | Each device has a new name and is mounted once. `DM_DEFERRED_REMOVE` removes it |
| The node mapped the whole pool through EROFS to flush it. Unmapping that waits for the same pages, and so would the process's exit | A short-lived process flushes. It reports before it exits, and nobody waits for its exit |
| The flush's file and a container's file share pages, and a 2 MiB mapping would make them a compound page under the other's feet | The flush's file is offset by one block, so it gets 4 KiB mappings only |

## The device gets a new pool

After a loss of memory, the node joined the new pool and kept its mounts. An open file then read the new pool's values.

| Option | Why not |
|---|---|
| Refuse to join while old mounts exist | The other hosts write all the same |
| Only load an `error` table | It stops reads and faults, but no system call removes another process's DAX page table entries |
| Find processes by physical address, in `/proc/PID/pagemap` | 8 GB to read for each mapping of a 4 TB pool |
| Only kill the node's containers | It misses users of `rackpool mount`, and the containers of a dead node on the same host |

So the node polls the device's header, loads the `error` table, and kills each process that maps a DAX file whose read fails. It
kills its own containers too, since a copy-up hides a mapped file's attributes. The check also runs inside each join, before the node
can write. A host without a running node cannot do any of this, which is why a device is never formatted again automatically.

## Faults in the first fix

| Fault | Cause | Fix |
|---|---|---|
| A process on a `rackpool mount` kept mapping the next pool | Its main thread had exited, so `/proc/PID/map_files` was empty | The first thread that lists any mapping counts |
| After a lost pool, one tenant's pipe blocked every start on its node. It could block `rackpool down` too | Both dropped the last reference to each layer themselves | A child holds an `O_PATH` descriptor of each mount, and exits last |
| A later restart of the node killed healthy containers | A revoked device outlasted `down`, and the marker that records the kill had no directory | The directory is created |
| A starting node could take another pool's new or removed device for lost | A missing table looked like a revoked one | Such a device is skipped |

One child holds all layers, so after `down` a pipe can retain the pins of all of them. A child for each would mean thousands of
processes. One recursive `open_tree` clone cannot replace the descriptors: removing a mount point detaches its copies too.

The mutant that loads the generation before the witness was first caught once in 4,700 seeds (7 searches), too rarely for a search
of 10,000. It now repeats its lookup while the segment is reused, and is caught once in 1,200 (8 searches).
