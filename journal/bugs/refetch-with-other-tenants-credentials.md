# Refetches used another tenant's credentials

**Found by** the test of the connectors.

**Symptom.** After one tenant had pulled its own copy of the sandbox image and changed its password, no pod
of any tenant started on that node. Separately, a pod whose top layer had fallen back to the node's disk
read its base layers as the tenant that had pulled them first, and died once that account was gone.

**Cause.** containerd does not say which pod a snapshot is for, so each proxied pull reassigns the image's
pool snapshot. That is right only for images that are pulled before each start, which the sandbox image is
not. And only the snapshot of the top layer was reassigned, which does not exist after a fallback.

**Fix.** A pull reassigns the highest pool snapshot of its image, also before containerd unpacks layers above
it. A snapshot of `snapshotter.tenant` stays that tenant's: a pod's pull overrides it, in memory, for one
container that is created within 10 s.

| Option | Verdict |
|---|---|
| Never reassign a snapshot of `snapshotter.tenant` | Pods of an image that the operator had pulled would depend on the operator's source, although their own works |
| Fall back to the node's source after a failed refetch | Sandboxes would still use the tenant's credentials and quota, and wait for its registry |
| Look up the container's namespace in containerd | Its record exists only after `Prepare`, when containerd has already read the image's files |

**Tests.** `tests/system/test_containerd_credentials.py`.

**Still open.** If a tenant pulls the layers first, a later pull that bypasses the proxy, such as that of a
new sandbox image, makes no `Prepare` call, so the snapshot stays that tenant's. A test marks this as
expected to fail. `crictl pull` through the proxy returns the snapshot to `snapshotter.tenant`. If two tenants
pull the same layers before either creates its container, both containers use the later one's credentials.

**Cost.** One more record is written when a fallback image's base changes its tenant.
