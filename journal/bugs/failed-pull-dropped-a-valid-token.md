# A failed pull dropped the token of a running container

**Found by** the test of the locks' and registries' fixes. After a pull during an outage of the token server, a
container's read of an evicted page blocked, although its token had not expired.

**Cause.** Since each pull obtains a new token, its failure erased the cache entry that refetches use.

**Fix.** Only a refusal of a token or of the credentials erases the entry. Another failure marks its challenge as
stale, so that the next token request follows a new 401. Keeping the challenge would have made every pull fail
after a token server had moved.

**Tests.** `BearerTest.KeepsTokenWhenPullFailsInOutageOfTokenServer` and
`BearerTest.ReplacesCachedChallengeWhoseRealmFails`.

**Cost.** None.
