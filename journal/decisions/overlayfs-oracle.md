# Comparing generated images with containerd's overlayfs

## Problem

The merged tree reimplements what containerd's unpacker and overlayfs do together. Examples cover
only the cases that their author thought of.

## Method

Hypothesis generates up to four layers over five names, so that entries collide. Debian's containerd
1.6 and RackPool each pull the image. The test compares type, mode, owner, time, link count, device,
extended attributes, bytes and inode identity through overlayfs. It then makes the same `chown`,
`rename`, `unlink` and `rmdir` calls on both, and compares the error numbers and the trees again.

| Generator | Images | Equal | Refused by containerd | Different |
|---|---|---|---|---|
| First version | 600 | 328 | 252 | 20 |
| Without the first two kinds below | 600 | 416 | 183 | 1 |

## The differences

In each, containerd departs from the image specification or from the kernel. RackPool does not copy
these, and the generator leaves them out.

| Count | Input | containerd |
|---|---|---|
| 12 | An opaque marker in the bottom layer, after entries with implied parents | Deletes those parents with their files, although a marker hides lower layers only |
| 8 | A file replaces a directory of the same layer | Sets directory times last, so the file gets the directory's time |
| 1 | A link `c` to `c/../a` | Drops `c/..` without resolving it; the kernel reports a loop |

Of the 183 images that containerd refused, RackPool accepted 100. Most of these have a path whose
parent is a file in a lower layer.

One difference was foreseen and is a mount option. With the lower and upper layers on different file
systems, overlayfs gives files another `st_dev` than their directory, which breaks `du -x`. `xino=on`
makes them equal.
