# An overlay took an empty mount point for a layer

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** A container in a user namespace that started during a restart of its node ran without a layer of its image.

**Cause.** A layer's directory on the host had its name before its mount and after its unmount: while id-mapped layers were
mounted, at every unmount, and after a lost mount.

**Fix.** Every mount on the host gets its name by a rename after it is mounted, and is renamed again before it is unmounted.
No empty mount point is copied from the layer namespace.
The renames before an expiry and a replacement are precautions: no failure was observed there.

**Test.** `test_layer_name_never_shows_an_empty_mount_point`.

**Cost.** A rename for each id-mapped mount and each unmount, and a temporary mount namespace in `down`.
