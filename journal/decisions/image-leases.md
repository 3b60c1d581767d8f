# A node's records are in SQLite, and one lease table keeps its images

**Problem.** Seven mechanisms kept an image on a node: a record for each of three owners, `is_removed`, hold pointers, the
table of open chains, a timer and a callback for chains that reopen after a restart, marker files in each tree's directory,
and an expiry time in each attachment. Several bugs were gaps between two of them, such as
[a slow restore that deleted a running image](../bugs/slow-restore-deleted-a-running-image.md). Records were renamed before
their `fsync`, and one unreadable file stopped the node.

**Decision.** `images/records.db` has one row for each tenant, reference and manifest, and one table of leases. A lease names
an image (`tag`, `mount_command`, `snapshotter`) or a chain (`tree`, `snapshot`, `container`, `process`). The last two end with
the process and are not stored. A tree's record is its lease, so a restart needs no timer to protect the image. A containerd
authorisation is an image with a `snapshotter` lease. A pin can be one more holder.

| Choice | Alternative | Why |
|---|---|---|
| Lookups use an index in memory | Queries | Refetches and the eviction protection must not wait for the disk |
| Write-ahead log, synchronised outside the connection's mutex | Rollback journal | That needs two or three `fsync` calls in every first start of an image |
| Exclusive locking mode | Shared memory file | That file is mapped, so a full or failing disk raises `SIGBUS` |
| A checksum in each row | `PRAGMA integrity_check` | SQLite does not verify a row's bytes |
| Keys are read from the index, then each row | One scan | A damaged page fails only the records in it |
| The tag of an earlier version expires | It is deleted | `images` and `remove` still name a version that a container uses |
| The container's `flock` stays, and renews a lease | A lease that `run` releases | The kernel releases the lock when `run` is killed, also while the node is down |

**Credentials.** `secure_delete` clears free pages, but the log keeps old versions of a page. A checkpoint that truncates the
log therefore follows each deletion of credentials.

**A wrong first version** answered a failed `fdatasync` with a checkpoint. SQLite copies frames without verifying them, and
the kernel may have evicted the lost pages, so that could have damaged the database itself. The wrapper now copies the log to
memory at the failure, writes it again in whole pages, and checkpoints only a log that is on the disk.

**Costs.** A node's first pull creates the database, with three synchronisations. A checkpoint delays a concurrent first start
by its own three; it runs after deleted credentials, after 10 s without a change, and at 4 MiB of log. The log keeps 512 KiB
allocated, so `remove` works on a full disk.

**What remains.** Damage in the log [is detected](durable-commit-count.md), and fails the whole database. Damage to the lease table's pages or to the index fails all images of the node,
with an error that names the file.

**Full disk.** With 10 mounts, a restart failed on a full XFS (at a socket, or at the FUSE mount point), and succeeded on ext4
and on btrfs with full data blocks. The rack directory now keeps 8 MiB allocated, which a start frees if it needs to.
