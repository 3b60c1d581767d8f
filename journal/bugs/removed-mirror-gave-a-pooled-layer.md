# A removed mirror's private layer counted as the registry's

**Found by** the test of the locks' and registries' fixes. After a restart without the mirror, a tenant whose
manifest only named the layer could read it.

**Cause.** An image record said that a layer had an origin, but not at which servers. The protector published
the origin page under the new settings.

**Fix.** Each layer of a record has `origin_endpoints`, and has an origin only while those equal the node's. The
member is optional, so the format has no new version. A record without it has no origin.
Origin pages have a new name, because those of 0.2.0 do not say whether a mirror supplied the blob.

**Test.** `MirrorTest.LayerOfARemovedMirrorDoesNotCountAsTheRegistrys`.

**Cost.** After an upgrade from 0.2.0, the next pull of a pooled layer can download it once more.
