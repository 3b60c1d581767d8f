# A cancelled load left an image on another tenant's credentials

**Found by** the test of the tools' fixes, a model-run test.

**Symptom.** A pod ended while a public image was pulled without the proxy. That image shared its base layers with a tenant's. After
their eviction and the tenant's revocation, its container got `EIO`.

**Cause.** A load that [blocks containerd](slow-pull-blocked-pod-starts.md) is cancelled, so it stored no image record, and containerd
unpacked the upper layers above the other tenant's pool snapshot.

**Fix.** The node repeats such a load in the background, and then reassigns that snapshot, as the proxy does. The image's containers
wait for this in `Mounts`, where containerd holds no snapshot lock. Not cancelling the load was tried first: it blocked containerd's
garbage collection for the whole download.

**Cost.** The upper layers are downloaded twice, and the image's first start waits for the load.

**Tests.** `test_cancelled_load_uses_no_other_tenants_credentials` and `test_start_waits_for_the_background_pull_and_blocks_no_other_pod`.

**What remains.** By the code, the other tenant's chain stays in use if the load fails, if the node restarts during it, or for an image
volume that is created during it.
