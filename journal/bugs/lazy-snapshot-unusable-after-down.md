# A container of a lazily pulled image lost its writable layer after `down`

**Found by** the test of lazily started containers.

**How it showed.** After `down` and `up`, each start of a stopped containerd container failed with "the tenant has pulled no image with chain".

**Cause.** The snapshot named a provisional tree. Before it changes trees, it waits for the verdict on that one, whose record `down` had deleted with
the leases of all trees.

**Fix.** Without that record, a snapshot needs the verdict only if CRI may have read the tree of a tenant other than that of its container. Such a
container has never started, so it has no writes. A flag in the snapshot was rejected: it misses a verdict that comes just before `down`, and the
snapshots of 0.3.0.

**Cost.** After `down`, a container that was killed for the rejected index of its own tenant can start again, on the real layers.

**Test.** `test_writable_layer_on_a_confirmed_tree_outlasts_the_rack`.
