# One EROFS mount for each layer

## Problem

A container that read 384 MB of a 6 GB image, on a node that was new to it, took 8.0x as long as on
cached local files. Every lookup and every read was a request to a FUSE tree of the merged image. The
node cached 855 MB for it, and did so again for each tenant and for each image on the same base. FUSE
also had no id-mapped mounts, so containerd copied the whole image for each pod in a user namespace.

The node now serves one file for each layer, which is an EROFS image. The kernel mounts it and answers
all questions about names. [start-traces.md](start-traces.md) has the times. On an idle 32-core machine,
a second image on the same base adds 10% to the node's memory, and the first `stat` and the first read
of every file take 1.50x and 1.79x the local time, against 4.1x and 3.7x before.

## What one mount holds

| Option | Verdict |
|---|---|
| The merged image | One mount for a start, but the kernel caches by inode, so images share nothing |
| Merged metadata that redirects to content-addressed files | Shares by file, but each first open is a FUSE lookup again, and it needs overlayfs's `metacopy` |
| One layer | Chosen. Mounting 17 layers and their overlay takes 4.5 ms |

A layer's tree is not a function of its blob: an implied directory takes the attributes of a lower
layer, and a hard link may name a lower file. So the table is keyed by the chain id, and carries an
identity, a digest of everything that determines the image's bytes. Mounts are shared by identity.

| Case | Solution |
|---|---|
| More layers than overlayfs's 500, or than 4 KiB of options | Every 128th layer holds the merge of all below it. Nested overlays were rejected: a whiteout does not pass from one to the next |
| The same layer twice, which overlayfs refuses | The first version mounted only the upper copy. The comparison with containerd found a directory with a link count of 3 instead of 1. Each repetition now has its own identity |
| Where the metadata lives | In the same FUSE file as the contents. A separate local file would need no requests, but EROFS refuses a file on tmpfs, where the rack directory is by default |

Each file's contents are consecutive blocks of the image, which the node maps to pages. Packed small
files are expanded to a block each only in the image, so the pool's pages and the layer tables of
0.1.0 stayed valid. No optional EROFS feature is used, and a loop device serves kernels before 6.12.

## Tenants on a shared mount

A request names no tenant, and a container that needs a page which another has requested sends none:
it waits on the page's lock. Fetching with the requester's credentials alone would let one tenant's
dead registry block another. Fetching with everyone's would show each registry the others' reads. The
node therefore tries the requester's registry first, and the others after a failure or 1 s.

To find the requester, each overlay gets an empty directory `tree-N` as its bottom layer, and the node
reads the first line of `/proc/TID/mountinfo`. That works for containerd too, and touches no mount.

## Inode numbers

With `xino=on`, overlayfs gives all files one `st_dev`, but puts the layer in the high bits of `st_ino`,
and an i386 program's `stat` fails. With `xino=off` that works, but `du -x` skips every file of the
image. Both hold only when all layers are on one file system. The loader notes whether a layer has an
executable i386 file, and only such images get `xino=off`.

## Id-mapped mounts

containerd can map the layers itself, given a `uidmap=` option, but it maps their common parent
directory. With a local layer above the pool's, that is the node's directory, which holds the FUSE
mount. The node makes the mapped mounts instead. containerd also passes the maps when it has already
changed the owners in a copy; the owner of the parent layer's root tells the two cases apart.

## What was lost

`rackpool mount` now needs root. File-backed EROFS refuses `O_DIRECT`. An extended attribute's value
can have 65,535 bytes, one fewer than before.
