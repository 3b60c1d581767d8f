# The documented removal of a second node reinstalled RackPool on the first

**Found by** the model-run test of plain use, with helm 4.2 and kube-apiserver 1.34. After "Returning a node to overlayfs" for two nodes in turn, the DaemonSet
excluded only the second. Its installer would have restarted containerd and the kubelet on the first, and removed its images.

**Cause.** The manual's `--set 'removedNodes={NODE}'` replaces the list despite `--reuse-values`.

**Fix.** The manual's commands append the node to the release's list, for which they need `jq`. The chart keeps no other record of a removal, because taking a
node off the list is how it gets RackPool again.

**Test:** `test_removal_of_a_second_node_keeps_the_first_removed` runs the manual's commands with a substitute for helm.
