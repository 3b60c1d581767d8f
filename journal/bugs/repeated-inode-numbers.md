# A file in a volume got the bytes of another layer's file

**Found by** the test of the connectors.

**Symptom.** With hard-linked files in two layers of an image's `VOLUME`, all of them had the first one's contents. `ctr snapshots
diff` likewise turned a file of the image into a link to one that the container had written.

**Cause.** containerd identifies hard links by `st_ino` alone, which is right when all layers are on one file system. Each EROFS
layer numbered its inodes from 36, and `xino=off` (`inode-numbers.md`) passes those numbers on.

**Fix.** An EROFS inode number is the inode's offset divided by 32. The node now serves each image with a second copy at an offset
between 72 and 120 GiB, which the layer's identity selects, and changes directory entries while it replies, so that they refer to
that copy. The numbers fit 32 bits and a double, and lie above those of ext4 of up to 36 TiB. A zero-copy layer's device maps
its ranges a second time at that offset.

| Rejected option | Why |
|---|---|
| `xino=on`, always or for colliding layers | Breaks Node.js and 32-bit programs again |
| Padding in the table, around the lower layers' numbers | Changes every stored table, ends the sharing of a layer between chains, and misses the writable layer |
| Disjoint ranges that the node allocates | overlayfs stores the lower inode's number at a copy-up, so a layer needs the same numbers in every mount |

**What remains.** The offset is one of 12.6 million, so two given hard-linked files have one number with a probability of at most
8e-8, and of about 1e-9 on average. A container that started under 0.2.0 keeps its numbers (`outdated-tree-after-upgrade.md`).

**Test.** `tests/system/test_inode_numbers.py`, and `test_layers_that_another_node_verified_equal_the_ordinary_mount` for zero-copy.

**Cost.** No stored table changes. Each mounted layer takes one more FUSE read, and the node walks the layer's directories once. A
zero-copy layer is verified again once after the upgrade. Its device has each target twice, and one more for each pool size that
fits before the copy.
