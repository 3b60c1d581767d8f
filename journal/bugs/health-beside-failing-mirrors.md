# `/healthz` of a degraded node was wrong beside a stalled or empty mirror

**Found by** a model-run review of the code.

**Symptom.** Beside a stalled mirror the node answered 503, although its registry worked. With its registry down and a
mirror that had none of its images, it answered 200.

**Cause.** The probe asked the endpoints in turn, and its timeout of 12 s ended before the mirror's stall of 15 s. It
named an absent blob, for which a useful mirror answers 404 like an empty one.

**Fix.** Each endpoint has its own probe. A mirror is asked for one byte of the top layers of the registry's latest 8
pulls, and replaces an endpoint with an outage unless it answers 404 for all.

**Tests.** `test_degraded_node_with_a_stalled_mirror_is_healthy` and
`test_mirror_replaces_a_registry_only_if_it_has_an_image`.

**Cost.** Each check of a degraded node asks every endpoint, and an empty mirror for up to 16 blobs.
