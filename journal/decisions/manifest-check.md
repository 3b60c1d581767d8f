# The last check before a mount is handed out

## Problem

Near a thread limit, a pull read an empty `optional`, and its record got another tenant's layers. The
chain id was computed from that record, so everything below agreed with it, and 35 to 48 of 300 mounts
showed the other tenant's files.

## What the check may trust

Only the chain id that is computed from the manifest's diffIDs before any layer is looked up, or that
containerd has computed by itself. It is already the key of a tree's record and of a snapshot's record, so
the check needs no registry after a restart, and no new stored field.

| Step | Evidence | A defect that it finds |
|---|---|---|
| Open the chain by that id | The tenant's records | A pull that has recorded other layers. With that defect compiled in, `mount` and `run` fail with `not_found` |
| Hash the chain's diffIDs again | The chain id | A wrong record or a wrong cached chain |
| Compare each tree table with the diffIDs | The diffIDs that the loader computed from the bytes | A valid table under another's name, on disk or in the pool |
| `statfs` of each lower directory | The superblock's UUID, as the kernel has read it | A wrong number, device or mount point, with DAX too |

The last step runs on every attach, in the namespace from which the overlay takes the layers. Before Linux
6.10, `statfs` reports the device instead of the UUID, and the step checks only that EROFS is mounted.

A root or a layer on the host must have the `st_dev` of the checked one, and is otherwise covered with it.

The first version recomputed each table's identity, which is a hash of its diffID and metadata. That added
5.6 ms on four threads to the first start of a 6 GB image. A table now has a section with a hash of its
diffIDs, and only tables of earlier releases are hashed.

## What it does not cover

The bytes of each read, which the pages' checksums cover. A tree that release 6075d56 attached under a wrong
chain id, because its record agrees with itself: it lasts until the image is removed.

A test that gave two layers one number in the trees' records passed the check for the second tenant, although
either tree could then have answered its reads. The restore now renumbers all such trees.
