# The proxy withholds a private mirror's password from containerd

**Found by** the model-run test of the clients and connectors. It was I23.

**Promises.** Pods need no change, and containerd's credentials work once they are repeated in `snapshotter.auth_file`.

**How it showed.** containerd had credentials for a registry and for its private mirror, and `auth_file` repeated both. The registry was unreachable, and the
mirror worked. containerd alone and `rackpool pull` got the image, and `containerd-config --merge` accepted the settings. The kubelet's pull through the proxy
failed with the mirror's 401, on containerd 1.6 and 2.1. Without the registry's entry it succeeded.

**Cause.** `set_credentials` in `image_proxy.cc` forwards only the registry's credentials, bound to its address, and a request with `auth` makes containerd
ignore its own `registry.configs`. The node's pull has succeeded, so the outage path does not apply. A pod's secret for the registry takes the same branch, which was not run.

**Fix.** If containerd's pull fails, the proxy repeats it with the credentials of each mirror and redirect target, each bound to its own host. It reports the
first error. Forwarding only those of the endpoint that answered the node would fail whenever containerd reaches other endpoints than the node.

**Cost.** Such a pull first waits for containerd's attempt at the registry. A pull that fails anyway makes one attempt for each host with credentials.

**Test:** `test_proxy_pulls_from_a_private_mirror_of_a_private_registry`.
