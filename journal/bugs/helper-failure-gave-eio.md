# A brief failure of a credential helper gave EIO

**Found by** a model-run test of the earlier registry fixes. After the pull's password had expired, a read failed at
once.

**Cause.** The helper's error was dropped, so the denial of the old password was final.

**Fix.** A failed helper or an unreadable authentication file counts as an outage, which a read retries.

**Test.** `test_read_retries_after_credential_helper_failure`.

**Cost.** While the helper fails, a denied read waits for `images.retry_timeout`.
