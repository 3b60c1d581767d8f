# A revoked token kept running commands, and a full pool refused the revocation

A model-run test of the gateway found both.

The gateway checked its tokens once for each turn of its event loop, and a turn ran one step of every connection. With 50 connections
that each deleted 1,000 keys, a turn took over a second, while `token revoke` waits only 281 ms. 25 increments began after it had returned.
A turn now ends when its tokens are 250 ms old, and the next begins with the connection that was left out.

Revoking one of several tokens rewrote the tenant's list, which needs space. Each token now also has an empty value of its own, and is valid
only while both exist. A revocation erases that value.
