# Concurrent fills downloaded a shared layer once each (I19)

**Found by** the model-run test of containers.

**Symptom.** Four images with start indexes and one base layer started at once, and the registry sent that layer 4.2 times; without the indexes, once.

**Cause.** A fill fetched all spans under a lock of its tenant, repository and chain, and took each layer's lock only for the verification.

**Fix.** The ordinary load of a layer calls the fill for its spans, so fills and pulls share one lock and the same rules for other repositories. A fill
that waits for a layer lets its reads use the pages once that layer is verified for its tenant. The 32 connections are divided by the layers' sizes.

**Rejected without a run:** taking all layers' locks first. A start that needs only a small base layer would wait for the whole of another image.

**Tests.** Both of `SharedLayerFillTest`, and `test_concurrent_fills_download_a_shared_layer_once`, fail without the fix. The last was the expected failure, and
passed unchanged. But it blocked the layer for 10 s, after which a takeover is promised, so it now starts the images together and blocks for 1.5 s longer.

**Cost.** A fill loads four layers at a time and uses the node's load permits, as a pull does. Until a shared layer is verified, the other images' reads fetch
their own spans. The duration of a fill was not measured.
