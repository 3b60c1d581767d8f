# The authorisation of a removed image started new containers

**Found by** the test of containers of several tenants.

**How it showed.** A namespace with a revoked secret started a new pod of a private image, after the image was removed and another namespace had
pulled it again.

**Cause.** The tenant of a mounted tree was exempt from the removal check, as the owner of an existing container. But the first Mounts call of a new
container names no container, and gets the tree of the latest holder, removed or not.

**Fix.** When a snapshot gets the tree of a tenant, its record lists those manifests of the tenant whose images are already removed, and they get no
exemption. Comparing the creation times of the snapshot and the image was rejected: it depends on the wall clock, and fails after a second removal.

**Cost.** One more query of containerd for each new container and manifest. The field is optional, so earlier records read as before.

**Test.** `test_removed_image_grants_no_new_container_that_gets_its_tree`.
