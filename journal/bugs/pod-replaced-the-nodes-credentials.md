# A pod of the namespace `default` replaced the node's credentials

**Found by** the test of the containers' fixes, as the remainder of `revoked-secret-blocked-public-image.md`.

**Symptom.** A pod pulled a private image that the node had pulled for itself, as it does the sandbox image. After that pod's
account lost its access, reads of evicted pages gave `EIO`.

**Cause.** That namespace is the tenant `snapshotter.tenant`, whose latest pull replaces its credentials for a repository.

**Fix.** The record of a snapshotter pull without a namespace also retains that pull's credentials and authentication file.
Only another such pull replaces them, and a refetch tries them after the tenant's latest. An image that an earlier release
pulled gets them at its next pull.

**Tests.** `test_pod_does_not_replace_the_nodes_credentials_for_a_private_image` and
`test_pod_does_not_replace_the_auth_file_of_a_pull_that_bypassed_the_proxy`.

**Cost.** Two optional members in an image record, which earlier releases ignore, and one more attempt in a denied refetch.
