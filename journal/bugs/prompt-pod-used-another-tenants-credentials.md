# A pod that started right after its pull used another tenant's credentials

**Found by** the model-run test of containerd and Kubernetes.

**Symptom.** Two namespaces pulled the same layers, and the first one's pod started. Its reads failed with `EIO` once the second
lost its access. It took an image volume, a full pool or a degraded node.

**Cause.** A snapshot's tenant was corrected only in `Mounts`, which containerd does not call for an image volume. Without
capacity in the pool, a pull attached no tree, so nothing kept the first tenant's record after the second pull.

**Fix.** `Prepare` corrects the tenant of an image volume, whose key names its pod. Without capacity, a pod's pull attaches its
topmost chain that has a pool snapshot.

**Cost.** One more call to containerd for a volume whose layers several tenants have pulled.

**Tests.** `test_image_volume_keeps_its_tenant_after_another_tenants_pull` and
`test_container_keeps_its_tenant_without_pool_capacity`.
