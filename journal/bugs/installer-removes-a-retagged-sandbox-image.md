# The installer deletes a retagged sandbox image, and no pod starts afterwards

**Found by** the model-run test of the clients and connectors. **The fix is open** (I22).

**Promises.** The chart installs without a drain, and removes only images that their next start can pull through RackPool.

**How it showed.** The sandbox image was pulled through CRI from a reachable registry, and given the configured name with `ctr images tag`, as is common where
the default registry is blocked. With a real kubelet and containerd 2.1, `helm install` succeeded, and the node answered `ok` without a taint. Every new pod
failed with "failed to get sandbox image", which would include the chart's upgrade and removal pods. A first installation reaches all nodes at once.
Any other local tag of a pulled image is deleted too. With a name that can be pulled, pods started.

**Cause.** `remove_pulled_images` in `packaging/kubernetes/rackpool-host.sh` removes every name of a digest that has one `NAME@DIGEST`.

**Fix idea, not tried.** Before any change, check that the sandbox image can be pulled, and refuse otherwise. Remove a tag only if its own repository has a
digest name. That alone may not suffice, since an image that overlayfs has unpacked may have no blobs.

**Test:** `test_installer_keeps_a_local_tag_of_a_pulled_image`, an expected failure, runs that function with a substitute for `ctr`.
