# `remove` broke a volume whose path ended as the host's does

**Found by** the model-run test of registries and mounts.

**Symptom.** With `run -v P:/host/P`, where `P` is a `mount` path, reads gave `EIO` after `rackpool remove`. So did
`-v P:P` if `P` contained a symbolic link.

**Cause.** The [comparison of parent devices](volume-at-the-hosts-path.md) applied only to the canonical path. Every other
mount point with the suffix `/root/TREE` counted as a copy of the host's mount.

**Fix.** It applies to all of them, except the layer namespace's own mount. A process that exits during the search no
longer stands for its namespace; that part has no test.

**Test.** `test_volume_whose_path_ends_as_the_hosts_survives_remove`.

**Cost.** The search reads one more link for each namespace.
