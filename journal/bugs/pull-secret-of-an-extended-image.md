# A removed image's pull secret stayed while another image extended it

**Found by** a model-run test of images under containerd.

**Symptom.** The record stayed after `RemoveImage` if another tenant's image had all its layers.

**Cause.** containerd removes no snapshot then, so the snapshotter learnt nothing.

**Fix.** After each `RemoveImage`, the proxy asks CRI for the chain ids of the remaining images. A pool snapshot that is
none of them [passes to a child's image](pull-secret-of-a-shared-base-layer.md).

**Tests.** `test_removed_image_that_another_image_extends_leaves_no_record`, with containerd 1.6, 1.7 and 2.

**Cost.** One `ListImages` for each removal, and one `ImageStatus` for each image at the first removal after its pull.

**What remains.** If `ctr` removes the image, or it still has a container, the record stays until the next
`RemoveImage`.
