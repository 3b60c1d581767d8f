# A refused token before an outage kept the grace

A registry answers a revoked token and an expired one alike. The client therefore took the refusal of a cached token for an expiry, and
asked for a new one. If the token server, or the request with the new token, then met an outage, the call failed as an outage, and the
tenant kept its grace although it may have been denied.

| Option | Verdict |
|---|---|
| Return the refusal as `access_denied` | A read would get `EIO` at once because a token expired during a short outage |
| Keep the error retryable, and record a denial if the call fails | Chosen. A later attempt that succeeds revises the refusal |

A token that expires early, during an outage, now ends the grace without a real denial. A token past its stated lifetime is never
sent, so the usual expiry does not. `RefusedTokenTest` has the cases.
