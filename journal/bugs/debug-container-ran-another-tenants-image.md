# `kubectl debug` ran another tenant's image

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** With the documented setup, a debug container without credentials printed a file of another namespace's private image.

**Cause.** `AlwaysPullImages` ignores the subresource `pods/ephemeralcontainers`, so the kubelet started the container without a pull.

**Fix.** The setup has a third step: `pull-policy.yml`, which denies a new ephemeral container unless its policy is `Always`.
The node cannot make this check. It cannot distinguish such a start from one with `IfNotPresent` or `Never` in a cluster that
needs no isolation, and it records no tenant for layers that containerd unpacked.

**Cost.** Operators of existing clusters must apply the file, which needs Kubernetes 1.30. `kubectl debug` needs
`--image-pull-policy=Always`.

**Tests.** `test_debug_container_gets_no_image_of_another_tenant` under a kubelet.
`test_printed_setup_requires_a_pull_for_ephemeral_containers` checks only that the setup names and installs the policy.
