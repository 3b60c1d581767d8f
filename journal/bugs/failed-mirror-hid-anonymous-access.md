# A failed mirror prevented the anonymous refetch of a public image

**Found by** a model-run test of the earlier registry fixes. A read got `EIO` after the pull secret was revoked.

**Cause.** The anonymous attempt followed only a denial, which the mirror's outage outranked.

**Fix.** It also follows an outage that may hide a denial: with several endpoints, with `urls`, or after a failed
helper. An outage of the anonymous attempt is retried too.

**Test.** `test_public_image_is_refetched_anonymously_beside_a_failed_mirror`.

**Cost.** One more attempt for each retry during such an outage.
