# The registry client

## Problem

Every cold start and every refetch of an evicted page passes through this client, and it holds
tenants' credentials. It must deliver bytes faster than a layer can be decompressed, cost an idle
node nothing, and never send a credential to the wrong host.

## libcurl does one exchange; redirects and retries are ours

`CURLOPT_FOLLOWLOCATION` would drop the `Authorization` header on another host, but three further
rules need a decision at each hop: plain HTTP only where permitted, the client certificate for its
own host only, and no answer to a challenge from a redirect's target. The loop is 25 lines.

A download object keeps the next offset across attempts and mirrors. That one offset handles a
resumed transfer, a 200 reply to a range request, and a 206 that starts early or ends short.

The stall timeout is measured in the progress callback, from the return of the sink.
`CURLOPT_LOW_SPEED_TIME` averages over wall time, so a sink that waits for a full pipeline would
look like a stalled registry. It was rejected on that reasoning, not measured.

## Measurements

A 629 MB blob from `docker-registry` 2.8 on loopback, three transfers each, on a shared 32-core
machine with a load average of 6. Each row changes one thing.

| Variant | HTTP, GB/s | TLS, GB/s | First resolve over TLS | One-byte access check, HTTP / TLS |
|---|---|---|---|---|
| As built: 256 KiB buffer | 1.9-2.3 | 0.83-0.91 | 15-27 ms | 5.3 / 5.8 ms |
| 16 KiB buffer | 2.0-2.2 | 0.79-0.92 | 19 ms | 4.7 / 5.6 ms |
| 1 MiB buffer | 2.1-2.4 | 0.83-0.86 | 17 ms | 3.9 / 4.8 ms |
| No connection reuse | 1.8-2.4 | 0.72-1.00 | 36 ms | 5.0 / 13.1 ms |
| The system's CA bundle instead of its hashed directory | 2.2-2.6 | 0.78-0.90 | 59 ms | 4.9 / 5.2 ms |
| The `curl` command, which negotiates HTTP/2 over TLS | 1.7-2.3 | 0.30-0.32 | | |

- The buffer size was a wrong guess: it changes nothing measurable here, and the `curl` command is
  no faster, so the limit appears to be the registry. 256 KiB stays, because it needs fewer system
  calls when a backlog builds up behind a slow sink.
- The client forces HTTP/1.1. The `curl` command, with HTTP/2, reaches 0.31 GB/s against 0.86.
- Connection reuse saves 7 ms a request over TLS, and nothing on plain loopback.
- The hashed directory saves about 40 ms on each new connection, because OpenSSL 3 parses the whole
  bundle otherwise.
- The access check costs the same 5 ms with or without a new TCP connection, so that is the
  registry's own time. Checks of several layers should run in parallel.

## Which scheme first on loopback

Docker tries TLS first and does not verify a loopback certificate. Here, a host that may use plain
HTTP is tried with HTTP first, which spares the usual case a failed handshake. A TLS server answers
that with status 400 or a reset, and the client then switches and remembers. The probe has no
credentials, because tokens are cached by origin, scheme included. Certificates are verified on
loopback too.

The first version reported only "HTTP 400" when the TLS attempt failed as well, which hid a missing
client certificate. The test for client certificates found it; the error now has both causes.

## Credential helpers run in the command, not in the daemon

A helper belongs to a user: it is on that user's `PATH` and may need that user's keyring. So the
`rackpool` command runs it and sends the result over the node's private socket. That needs the
reference and keychain code in a library without libcurl and libcrypto: loading those two costs
10 ms per process (1.2 ms for an empty program, 10.8 ms with them).

## Mirrors have no operator credentials

A blob request is also the proof that a tenant may read a cached layer. If the operator gave a
mirror its own credentials, every tenant would pass that proof for everything that those credentials
can read. A mirror therefore gets only what the tenant's own file has for the mirror's host.
