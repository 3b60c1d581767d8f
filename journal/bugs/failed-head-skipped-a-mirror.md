# A mirror that failed only HEAD changed a tag's image

**Found by** a model-run review of the code.

**Symptom.** The first pull of a tag got the mirror's image, and the next one got the registry's.

**Cause.** A repeated pull begins with HEAD, and leaves GET to the second attempt. A mirror gets only one attempt before
the next endpoint. containerd also moves on after a failed HEAD, but it does so in every pull, whereas here the result
depended on what the pool had cached.

**Fix.** In a single attempt, GET follows a HEAD that failed without a stall and without `Retry-After`.

**Test.** `test_mirror_that_fails_only_head_resolves_the_tag`.

**Cost.** One more request to a failing mirror in a repeated pull.
