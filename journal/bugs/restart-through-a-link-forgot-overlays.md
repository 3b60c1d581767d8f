# A node that restarted through a link forgot its overlays

**Found by** the test of the operator's tools.

**How it showed.** After `fault restart` through `/run/rackpool`, which the units create as a link, a running container got `EIO` once its snapshot was committed and removed.

**Cause.** The node compared an overlay's `lowerdir` with its own directory as text, and took the overlay for another node's. The check for volumes compared a mount point in the same way.

**Fix.** The first compares device and inode, and the second the canonical path. A canonical rack directory was the alternative, but it would change the paths that `mount` prints.

**Test.** `test_overlay_keeps_its_layers_after_a_commit[True]`. It first passed without the fix, because it read before the node had closed the tree. No test shows the case of volumes.

**Cost.** Two `stat` calls for each overlay of another node on the same machine.
