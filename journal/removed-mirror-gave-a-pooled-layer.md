# A removed mirror's private layer counted as the registry's

**Found by** the test of the locks' and registries' fixes. After a restart without the mirror, a tenant whose
manifest only named the layer could read it.

**Cause.** An image record said that a layer had an origin, but not at which servers. The protector published
the origin page under the new settings.

**Fix.** Each layer of a record has `origin_endpoints`, and has an origin only while those equal the node's. The
member is optional, so the format has no new version. A record without it has no origin.

**Not fixed.** An origin page that 0.2.0 wrote names no mirror. Until its eviction, it stands for the registry on
a node without mirrors.

**Test.** `MirrorTest.LayerOfARemovedMirrorDoesNotCountAsTheRegistrys`.

**Cost.** A record of 0.2.0 restores only its own tenant's proof, so another tenant may download a layer again.
