# Nodes rejected an invalid image one after another

When a layer of a lazily started image differed from its digest, each node made its own two downloads under the rack's fill lock before
it killed its containers: after 10, 14, 20 and 24 s on four nodes. A running fill never read another node's verdict.

The first node now writes a page, for which every node's maintenance polls once a second. It stops the fill, which then rejects the
index. A mismatch of the tables alone does not write that page: the pool then has the layers, which the records need.
The test is `LyingIndexTest.RejectionForAWrongLayerDigestEndsTheFillsOfOtherNodes`.
