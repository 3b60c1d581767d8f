# A waiting read ignored tenants that mounted its layer later

**Found by** the test of images.

**Symptom.** One tenant's container waited for its failing registry. A second tenant then started a container
that read the same file of a shared layer, and waited for 118 s although its own registry worked. With a slow
registry instead of a failing one, no timeout applied.

**Cause.** Both tenants share one EROFS mount, so the second container waits for the locked page and sends no
request. The first request had listed the layer's tenants once, when it began.

**Fix.** The read gets a function that lists the tenants, and calls it at each poll. Each source is still asked
with its own tenant's credentials, and each page is verified against the reader's table. A read also ends once
no tree uses its layer. Failing the read when a tenant arrives would have made the kernel repeat it, but only once.

**Test.** `test_failed_registry_blocks_no_other_tenant_of_a_shared_layer`.

**Cost.** A waiting read copies the list of tenants every 50 ms. Reads from the pool are unchanged.
