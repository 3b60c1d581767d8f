# Inode numbers that survive a double

## Problem

Node.js keeps `st_ino` in a double. With `xino=on`, 202 files and directories of a container had 3 different
numbers there, and an archiver took files for hard links of each other.

## What the kernel allows

`ovl_map_dev_ino` gives a file the overlay's `st_dev`, which `du -x` needs, in two cases only: all layers
including the writable one are on one file system, or `xino` puts the layer's index into the top bits of
`st_ino`. The highest index always sets bit 63, where doubles are 2,048 apart. EROFS has no free inode
number: it is the inode's offset in the image divided by 32. So both tools are right only if inodes are
64 KiB apart.

| Option | Result |
|---|---|
| All inodes 64 KiB apart | Tried with padding in the writer. All 4,000 numbers of a layer differ as doubles, instead of 5. But each inode takes a page of the kernel's cache and a FUSE request: 4,080 requests instead of 83, and the first `stat` of every file took 279 and 481 ms instead of 98 and 84 ms (medians of 7, on a busy machine). A DAX device would need a range for each inode |
| Only hard-linked inodes 64 KiB apart, or `xino=off` only for images with hard links | Still wrong: a file that a container links keeps the number of its lower inode |
| Hundreds of empty file systems as padding, so that the layers get low indexes | At best two inodes in a page |
| `xino=off` | Chosen |

## What it costs

A file has the `st_dev` of its layer, and a directory that of the overlay, as in any overlay of several
file systems. `du -x` therefore skips files, and a directory's `st_ino` can change once the kernel has
dropped it from its cache. Tools that compare only directories, such as `find -xdev`, are right.

Images with an i386 program had `xino=off` already, so the loader no longer looks for such programs.
