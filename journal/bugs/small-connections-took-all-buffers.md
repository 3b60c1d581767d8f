# Small connections took all of the gateway's buffers

**Found by** the test of the gateway, a model-run test.

**Symptom.** With `max_buffer_size = "32MiB"`, 2,200 unauthenticated connections sent one byte each, and a tenant's `SET` of 200 KiB got `OOM`.

**Cause.** The first read reserves 16 KiB, and no connection of up to 64 KiB was ever closed.

**Fix.** Above its share, a tenant's nearly empty buffers shrink first. Then small connections are closed too, unless the tenant holds under
a 64th of the limit. Unfinished TLS handshakes are charged.

**Cost.** None below the share.

**Test.** `test_small_connections_hold_at_most_half_of_the_buffers`.
