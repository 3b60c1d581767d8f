# Batched commands outlived their token and their time to live

**Found by** the test of the gateway, a model-run test.

**Symptoms.** Beside another connection's slow command, a `GET` returned a value that was written after `token revoke` had returned, and an
acknowledged `SET` with `PX 500` had expired before it took effect.

**Cause.** The token was checked and the expiry computed when a request joined its batch, which ran at the end of the round. A write could
also wait for space, a reservation or 255 earlier writes of its connection after both.

**Fix.** The tokens are confirmed just before each batch, which is dropped if they have changed: its requests are still in the input. The
times to live are converted then too, with one reading of the pool's time. The batch has a commit deadline: 100 ms, or an eighth of its shortest
time to live but at least 5 ms. A write that misses it has no effect, and is checked and converted again in the next round. Transactions
have the same deadline if they set an expiry. The tokens are refreshed after 125 ms of their 250, which leaves room for it.

On a link that is too slow for the deadline, that grows fourfold with each miss, and runs of one connection shrink to what fits. After 5 s
the reply is `TRYAGAIN`.

| Option | Why not |
|---|---|
| Execute the batches before each other command | It ends batching under a mixed load, and leaves the waits inside a write |
| Add the deadline to the time to live | `PTTL` would exceed what the client has set |
| Extend the expiry after a slow write | A value that is gone may have been erased by a client |

**Cost.** Twice as many token reads, and a late write stores its value twice. [The rates](../decisions/tenant-isolation-of-snapshots.md#cost).

**Tests.** `DelayedCommandTest`.
