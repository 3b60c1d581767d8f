# A tenant that a mirror denied got the layer that the mirror had supplied

**Found by** the second test of the connectors. The tenant stored a manifest upstream that only named the
layer's digest, under the same repository path, and read the layer.

**Cause.** An origin page and the document cache named the repository. A manifest from any of its endpoints
thus proved access to a blob from any other.

**Fix.** With several endpoints, an origin page alone proves nothing: a tenant gets a grant once an endpoint
has served it one byte of the blob. Documents are then cached for each tenant. Both names also cover the list
of endpoints, so a node with other mirrors ignores them. Recording the supplying endpoint was the other
option, but a transfer can resume at another endpoint, and records would have needed a new field.

**Test.** `MirrorTest.ManifestFromTheRegistryGivesNoLayerFromTheMirror`, its reverse, and
`AuthorisedTenantDownloadsOneByteOfAPooledLayerOnce`.

**Cost.** With mirrors, a tenant's first pull of an image sends one more request for each layer and document.
After the upgrade or a change of the mirrors, their layers are downloaded once more.
