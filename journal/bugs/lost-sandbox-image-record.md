# No pod started after the sandbox image's record was damaged

**Found by** the model-run test of the connectors.

**Symptom.** Every pod failed with "the tenant has pulled no image with chain", while `/healthz` answered 200.

**Cause.** The node silently deleted the damaged record. A pod's image is pulled again at each start, but containerd never
repeats the pull of the sandbox image.

**Fix.** The node logs the deletion. If a new snapshot fails above a pool snapshot of `snapshotter.tenant` whose image is
missing, the node pulls the image that the pool snapshot's labels name, and tries once more. If the registry is down, the pod
fails as on a new node, and the next one repeats the pull.

**Test.** `test_pod_starts_after_the_sandbox_image_record_is_damaged`, on three versions of containerd.

**Cost.** None for a start that succeeds.
