# A layer that was unpacked across a lost mount had wrong owners and modes

**Found by** the test of the connectors.

**Symptom.** containerd unpacked a layer above layers from the pool while the node and its keeper died. A directory that the layer
only implied got mode 0755 and owner root in place of 0700 and its owner, in every later container.

**Cause.** containerd copies those attributes from the lower layers' paths, and silently skips a path that is absent. `Commit`
accepted the result.

**Fix.** The snapshot's record has the creation time of its tree's marker directory, which a lost mount takes with it. If the time
differs at `Commit`, that fails with `ABORTED`, and the next pull unpacks the layer again. Mounting the layers again at the restart
would still leave an interval without them.

**Test.** `test_layer_that_was_unpacked_across_a_lost_mount_is_not_committed` in `tests/system/test_snapshot_users.py`.

**Cost.** That pull fails once, as does one that spans the upgrade from 0.2.0. Such a layer's record is written twice.
