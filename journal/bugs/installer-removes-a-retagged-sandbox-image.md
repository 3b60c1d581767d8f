# The installer deletes a retagged sandbox image, and no pod starts afterwards

**Found by** the model-run test of the clients and connectors. It was I22.

**Promises.** The chart installs without a drain, and removes only images that their next start can pull through RackPool.

**How it showed.** The sandbox image was pulled through CRI from a reachable registry, and given the configured name with `ctr images tag`, as is common where
the default registry is blocked. With a real kubelet and containerd 2.1, `helm install` succeeded, and the node answered `ok` without a taint. Every new pod
failed with "failed to get sandbox image", which would include the chart's upgrade and removal pods. A first installation reaches all nodes at once.
Any other local tag of a pulled image is deleted too. With a name that can be pulled, pods started.

**Cause.** `remove_pulled_images` in `packaging/kubernetes/rackpool-host.sh` removes every name of a digest that has one `NAME@DIGEST`.

**Fix.** It removes a name only if that name's own repository has a digest name, and the manifest has containerd's label of a download. The second condition keeps an
import with a `NAME@DIGEST` name, which was deleted too. containerd unpacks a kept image again from its blobs. If `discard_unpacked_layers` has deleted those of a
local sandbox tag, the installer refuses before any change.

**What remains.** A local tag in the pulled repository itself cannot be told from a pulled one. An import keeps the label if its archive has it as an annotation.

**Tests:** `test_chart_installer.py` runs those functions against containerd. The whole installer has run with a kubelet, but without a local tag.
