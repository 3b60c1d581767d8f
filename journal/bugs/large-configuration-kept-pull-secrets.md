# One large image configuration kept all removed images' pull secrets

**Found by** the model-run test of the services' fixes.

**Symptom.** While any image's verbose `ImageStatus` exceeded 16 MiB, no [extended
image](pull-secret-of-an-extended-image.md) was released.

**Cause.** One unknown chain id cancelled the whole pass.

**Fix.** For such an image, the proxy takes the chain ids of the node's own records of its names.

**Tests.** `test_large_configuration_does_not_keep_a_removed_image`.

**Cost.** Each `RemoveImage` repeats the failed `ImageStatus`.

**What remains.** A removed image's record stays while an image that was pulled earlier has exactly the same layers
(`test_removed_image_with_the_layers_of_another_leaves_no_record`). That image's own record was released at the later
pull, so no other credentials could fetch its pages. Keeping it needs the image id, which records do not store.
