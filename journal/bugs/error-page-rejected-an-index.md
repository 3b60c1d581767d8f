# An error page during a fill killed an image's containers in the whole rack

**Found by** the test of lazily started containers.

**How it showed.** A proxy answered the requests for a layer with an HTML page and status 200 for 1 s. Every node killed the containers of that
image, and `run` deleted their writable layers.

**Cause.** The fill took any two consecutive `corrupt` or `invalid_argument` errors for proof of an invalid image. A response of another size is
`corrupt`, and so is a damaged copy of the blob, or a pool that has lost a shard.

**Fix.** The attempt after such an error downloads each blob to its end, also after its archive has failed, and blames the image only if the blob
matches its digest. Anything else counts as an outage. A pool that refuses the mark with `corrupt` rejects nothing either. Two alternatives were
rejected: a second download for the digest alone would check other bytes than those that failed, and a rejection after `images.retry_timeout` would
still kill containers that an ordinary start leaves running. A node whose own fill fails now also adopts the rejection of another node, and either
mark of a rejection excludes the index.

**Cost.** A registry that serves wrong bytes for ever leaves the containers on their signed tables, as a registry that withholds the blob always
could. Each page is still checked against those tables. Six tests had used such bytes to cause a rejection; they now use a blob that matches its
digest but not its diffID.

**Test.** `LazyStartFaultTest.ErrorPageRejectsNoIndex`, `DamagedCopyOfTheBlobRejectsNoIndex`, and `LyingIndexTest.RejectionFor*` and
`NodeThatCannotLoadTheLayerAdoptsTheRejection`.
