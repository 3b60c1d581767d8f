# Queued reads got EIO beside a stalled mirror

**Found by** a model-run test of the earlier registry fixes. The mirror accepted connections and never answered, and
the registry worked.

**Cause.** Each span waited one stall timeout for the mirror, so reads behind the 16 running fetches expired.

**Fix.** The client remembers the endpoints whose last attempt failed after a long wait. A blob request first gives
each other endpoint one attempt, and then follows the usual order, so no endpoint is ever left out. One request in
every four stall timeouts tests the stalled endpoint. Manifests keep the order, because the first endpoint decides
what a tag names.

**Test.** `test_queued_reads_succeed_beside_a_stalled_mirror`.

**Cost.** With the defaults, the registry may serve blobs for 60 s after the mirror has recovered. Meanwhile a
denied request is sent twice.
