# A pod read with the revoked secret of a pod of the namespace `default`

**Found by** the test of the containers' fixes.

**Symptom.** A container that was created more than 10 s after its pull got `EIO` on a refetch, although its own
credentials were valid.

**Cause.** The [fix for the sandbox image](refetch-with-other-tenants-credentials.md) left every snapshot of
`snapshotter.tenant` with that tenant, whose default name is also that of a Kubernetes namespace.

**Fix.** A snapshot's record says whether a namespace pulled it, and only the others are retained. A longer override
was rejected: a pull without a container would give the next sandbox that tenant's credentials. So an image that was
pulled without a pod, as with `crictl pull`, still uses that pull's credentials in a container that is created over
10 s after its pod's pull.

**Test.** `test_namespace_takes_over_an_image_of_a_pod_of_the_default_namespace` in
`tests/system/test_containerd_credentials.py`.

**Cost.** One optional field in a snapshot's record. Earlier records count as pulled without a pod.
