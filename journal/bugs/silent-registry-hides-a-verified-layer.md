# While its registry is silent, a fill ignores the tenant's verified layer (open, I25)

**Found by** the model-run review of the fixes for fills. It is a remainder of [the fix for deleted repositories](fill-ignored-a-layer-of-another-repository.md).

**Promise.** A lazy read is served if the tenant has the page in a verified layer.

**How it showed.** The fill's registry accepted the requests for a layer and never answered. The tenant mounted the same layer from another registry on the same node.
The container's read got `EIO` after `images.retry_timeout`, also at the default of 120 s, although the pool had every page. With 503 instead of silence, it succeeded after 3.6 s.

**Cause.** `Fill::run_fill` calls `adopt_verified_layers` only after a failed attempt, and an attempt at a silent registry lasts for minutes (J22).
Nothing interrupts it: `retry_with_new_access` acts only on a denial, and `retry_repository_fills` only on the pull's own repository.

**Not fixed.** No fix was tried. A pull that verifies a blob could call `reuse_layer` with its table for the tenant's fills that have that blob.

**Test.** `test_lazy_read_uses_a_verified_layer_while_its_registry_is_silent` is a strict expected failure. It passes with 503 instead of silence.
