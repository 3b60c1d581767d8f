# A revoked pull secret blocked the refetch of the public sandbox image

**Found by** the test of the containers' fixes.

**Symptom.** A pod of the namespace `default` ran the sandbox image with a pull secret. After that password had
changed and the pages were lost, no pod started on the node.

**Cause.** That namespace is the tenant `snapshotter.tenant`, and a tenant's latest credentials replace its earlier
ones for a repository. A registry refuses a wrong password even for a public image, and containerd never pulls the
sandbox image again.

**Fix.** If the registry denies all of a tenant's credentials, a refetch tries without any. Another default tenant
name would need a migration of records and quotas. A private sandbox image still depends on that pod's secret,
unless `snapshotter.tenant` is the name of no namespace.

**Test.** `test_public_image_is_refetched_after_a_pods_password_is_revoked` in
`tests/system/test_containerd_credentials.py`.

**Cost.** One more attempt in a refetch that is denied.
