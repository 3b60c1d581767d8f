# A running container lost its image after a commit of its snapshot

**Found by** the test of the connectors.

**Symptom.** After `ctr snapshots commit` and `images.idle_timeout`, the container's reads of its image failed with `EIO`.

**Cause.** Only the snapshot's record kept the tree attached, although the overlay outlives that record.

**Fix.** Before the node detaches a tree, it looks for an overlay with the tree's marker in its mount table.

**Test.** `test_overlay_keeps_its_layers_after_a_commit` in `tests/system/test_snapshot_users.py`.

**Cost.** One read of the mount table for each detached tree, and one a second for each tree that only an overlay keeps.
