# A cancelled load leaves an image on another tenant's credentials

**Found by** the test of the tools' fixes, a model-run test. It is open.

**How it showed.** A pod ended while a public image was pulled without the proxy. That image shared its base layers with a tenant's. After
their eviction and the tenant's revocation, its container got `EIO`. So did a pod for which containerd 1.7 had selected another manifest than the proxy.

**Cause.** Since 0d2a548, a load that blocks containerd is cancelled, so it stores no image record, and containerd unpacks the upper layers above the
other tenant's pool snapshot. The second case is older: the proxy's second pull attaches no tree, so another tenant's pull deletes its record.

**Fix.** None yet. 0d2a548 stays, because without it any tenant's slow registry blocks every pod's start. An untried idea is to finish the load
in the background, and then reassign the pool snapshots.

**Test.** `test_cancelled_load_uses_no_other_tenants_credentials`, which is expected to fail.
