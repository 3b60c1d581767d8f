# A mirror's refusal did not end the outage grace

**Found by** the test of the clients and connectors.

**How it showed.** Behind a private mirror whose registry was unreachable, a deleted image still ran by digest, and a revoked tenant ran its image
once the mirror stopped.

**Cause.** Only answers of the registry itself counted as denials, because a mirror may merely lack an image.

**Fix.** A grant records which endpoint has served it. While another endpoint has an outage, status 404 from that one, and 401 or 403 from any
mirror, end the grace.

**Cost.** A grant page has 8 more bytes. A shorter one reads as having no supplier.

**Test.** `test_refusal_of_the_supplying_mirror_ends_the_grace`.

**Blobs.** The test of this fix found that a mirror's 401 for a layer still kept the grace. It now counts in the same way
(`test_refusal_of_a_layer_by_the_supplying_mirror_ends_the_grace`).
