# A separate file counts a database's durable commits

**Problem.** SQLite takes a damaged frame for the end of its log, since a torn last commit looks the same. One changed bit
and a restart dropped all later commits without an error. A `mount` path vanished, and the snapshotter deleted a running
container's writable layer, because it deleted every data directory without a record.

| Option | Synchronisations per durable commit | Outcome |
|---|---|---|
| Rollback journal | 2 or 3, also for the commits that no start waits for today | Not built. A deleted or outdated file still goes unnoticed |
| A checkpoint after each durable commit | 4, with every other statement waiting | Not built, for the same reason |
| A count in another file, not synchronised | 1 | Misses a power loss that tears a sector of the previous commit |
| **A count in another file, synchronised after the log** | 2 | Also detects a deleted log, a deleted database and an older copy |

The database has its own count in the header field `application_id`. A table would add a page whose damage fails everything.
The two synchronisations cannot overlap, or a power loss could leave the count ahead of an intact log.

**Cost.** ext4 on a virtual disk on a loaded machine, alternating calls, in ms (minimum, median, maximum). A containerd
start has one `Prepare`; `rackpool run` waits for no synchronisation.

| | 1745819 | Without the count | With it |
|---|---|---|---|
| 80 `Prepare` calls, load average 130 | 2.3, 4.1, 35.9 | 2.1, 3.1, 24.8 | 2.5, 4.2, 57.1 |
| The same, load average 60 | 2.3, 4.4, 25.2 | 2.0, 2.8, 13.4 | 2.0, 3.4, 15.6 |

**Refusing, not continuing.** A node that continued would forget mounts that containers use. The error names both remedies.
If the operator accepts the loss, the node kills containerd's containers whose tree it no longer knows.

**Pages.** A page with a wrong cell count omits rows without an error, so each open also runs `PRAGMA integrity_check`.
A single page that the disk has silently reverted to an earlier version can still pass.

**Deletion needs evidence.** The removal of a snapshot's last record adds its id to `deleted_ids` in the same transaction, and
only those directories are deleted. A marker file was rejected, because a removal must work on a full disk. The first version
still deleted "everything except the unowned directories", and a test lost the files of an unmigrated record that way.

**Earlier releases** would find no record files and delete everything. They fail if they cannot list `records`, and their `down`
keeps the snapshots if that name is not empty. `RENAME_EXCHANGE` therefore swaps the directory with a short text file before
the migration's first write. The binaries of 1745819 then refused containerd and `mount`, and kept the files.
