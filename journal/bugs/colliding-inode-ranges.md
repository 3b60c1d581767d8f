# Hard-linked files of two layers could still have one inode number

**Found by** a model-run test of the fix in `repeated-inode-numbers.md`, which searched 3,789 layers for a pair with one
offset.

**Symptom.** A file in a `VOLUME` had the contents of another layer's file.

**Cause.** A layer's offset is a hash of its identity, and nothing compared the layers of an image. The offset cannot move,
because overlayfs stores inode numbers.

**Fix.** Before it gives containerd a layer, the snapshotter compares the inode ranges of the image's layers. Where two
overlap, it compares the numbers of their hard-linked files. If one repeats, containerd unpacks the image's missing layers
itself, with the reason `inode_collision`. An overlap alone would be too coarse: two layers with 10 MB of metadata overlap
once in 2,500 pairs.

**What remains.** Snapshots that an earlier build created are not examined. A file that only a container links is not
compared; that matters for `ctr snapshots diff` alone.

**Test.** `test_volume_has_the_files_of_layers_with_colliding_inode_ranges`.

**Cost.** Such an image is downloaded by each node. A zero-copy node knows only a layer's whole size without its tables, so
it loads them during its first pull if the layers overlap by that bound.
