# A revoked tenant kept pulling with a cached token

**Found by** the second test of the connectors. The tenant ran an image that was pushed after its permission
had been removed.

**Cause.** The request for the manifest reused a Bearer token, for up to 54 minutes.

**Fix.** A pull obtains a new token for its first manifest, as Docker and containerd do. The cached challenge
saves the 401. Blobs and refetches still reuse tokens.

**Test.** `test_pull_after_a_revocation_is_denied`.

**Cost.** One request to the token server for each pull, which fails while that server is down.
