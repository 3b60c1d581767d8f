# A failed rename exposed an empty mount point as a layer

**Found by** a model-run review of the code.

**Symptom.** With `ENOSPC` injected into `renameat`, a layer's path on the host was an empty directory between its unmount and its
removal. An overlay that is mounted at that moment lacks the layer.

**Cause.** If the [rename before an unmount](empty-mount-point-as-a-layer.md) failed, the unmount proceeded under the layer's name.

**Fix.** Nothing is unmounted under its name. A mount point is renamed into `layers/`, or else into `root/`, and the rest are
tried again once those are removed. One that still cannot be renamed stays mounted: an expired copy until the next attempt after 20 s,
any other until the node's next start or `down`.

**Tests.** `tests/system/test_layer_unmounts.py`. The failed rename of an expired copy has no test.

**Cost.** While the file system refuses every rename, a node's start fails if it must remove
a lost mount or an unused id-mapped one.
