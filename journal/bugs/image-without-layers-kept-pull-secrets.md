# An image without layers kept other tenants' removed pull secrets

**Found by** the model-run test of registries and mounts.

**Symptom.** While containerd had such an image, `RemoveImage` of an image that another one extends left its record and secret.

**Cause.** containerd reports an empty chain id for it. The proxy took that for an error, and released no image.

**Fix.** An empty chain id matches no snapshot.

**Test.** `test_image_without_layers_does_not_keep_a_removed_image`.

**Cost.** None.
