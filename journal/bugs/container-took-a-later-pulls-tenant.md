# A container refetched with the credentials of a later pull

**Found by** the test of the connectors, as the remainder of `refetch-with-other-tenants-credentials.md`.

**Symptom.** If two tenants pulled the same layers before either created its container, both containers used the later
one's credentials. A sandbox, or another pod's container, could also take the override of a pod's pull.

**Cause.** `Prepare` names no pod, so the snapshot went to the latest pull.

**Fix.** The container's record exists when containerd calls `Mounts` for its start. If another tenant could own the
snapshot, the node reads the namespace from that record, and moves the snapshot to that namespace's chain. A sandbox
returns to the chain of a pull without a pod. If containerd does not answer in 2 s, the snapshot keeps its tenant.

**What remains.** containerd's reads while it creates the container, as of `/etc/passwd`, use the latest pull. The earlier
pull's record lasts only while its tree is mounted, which is for `images.idle_timeout` and not across a restart
(`test_late_container_of_an_image_pulled_without_a_pod_uses_its_tenant`). Keeping it longer would keep pull secrets that no
snapshot uses.

**Tests.** `test_container_keeps_its_tenant_after_another_tenants_pull` and the three after it.

**Cost.** One call to containerd in each `Mounts` of layers that several tenants have pulled, and one durable write for a
correction.
