# A removed image's pull secret stayed with a shared base layer

**Found by** a model-run test of images under containerd.

**Symptom.** After containerd removed one tenant's image, its record and credentials stayed on the node while another
tenant's image had the same base layer.

**Cause.** A pool snapshot refers to the image that created it, and a pull reassigned only its topmost snapshot.

**Fix.** In `Cleanup`, a pool snapshot takes the image of a child if all its children are pool snapshots of other images and
it is not the top layer of its own. The node's own snapshots never go to a namespace. Reassigning the lower snapshots at each
pull would only leave the later tenant's secret instead.

**Test.** `test_removed_image_with_a_shared_base_layer_leaves_no_pull_secret`.

**Cost.** One pass over the snapshots in each `Cleanup`, and one durable write for each reassigned snapshot.
