# A hung credential helper delayed each refetch by 60 s

**Found by** a model-run test of the earlier registry fixes. The stored credentials were valid throughout.

**Cause.** Each span ran the helper first.

**Fix.** Helpers follow the stored credentials. Once only a helper's credentials have worked, that source starts
with the helper, so that an old password is not sent for every span.

**Test.** `test_blocked_credential_helper_delays_no_read`.

**Cost.** After a source has been idle for 60 s, an expired password is tried again.
