# `remove` broke a volume that had the same path as on the host

**Found by** the test of the containers' fixes.

**Symptom.** With `run -v P:P`, where `P` is a `mount` path, the container's reads failed with `EIO` after `rackpool
remove`.

**Cause.** The [search for volumes](removed-image-as-volume.md) took every mount at that path for a namespace's copy
of the host's mount.

**Fix.** Such a mount is a copy only if its parent mount has the same device as on the host. The first attempt applied
that to every path with the same ending, and so took the layer namespace's own mount for a volume; two existing tests
caught it.

**Test.** `test_volume_with_the_hosts_path_stays_readable_after_its_image_is_removed` in
`tests/system/test_container_layers.py`.

**Cost.** The search reads a second table of each namespace that has the mount.
