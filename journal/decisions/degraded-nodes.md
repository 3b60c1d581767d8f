# Serving images without the pool

## Problem

With the pool process stopped or the link cut, reads waited 120 s and got `EIO`, beside a healthy registry. A node that
restarted meanwhile opened no socket, and every node's health check failed, which tainted the whole cluster.

## Options

| Option | Verdict |
|---|---|
| A second path for reads and pulls | Rejected without a run: it would repeat the verification, the credentials and the bounds of a refetch |
| **The pool appears empty and full** | Chosen. Every caller already handles a miss and a refusal |

- A full pool used to fetch a span twice before it spilled it. Refused pages are now spilled at once, in both cases.
  With a full disk as well, each page would fetch its span, so the latest 256 MiB stay in memory.
- The wait for a rejoin belongs to the node, not to each read, so only an outage's first reads pay it.
- The daemon creates its node first and joins on another thread. To its services, that is a fenced node.

## Result

One run each of `measure_outages` in `bench/starts/waiting_starts.py`, with 64 MiB layers on a busy machine. It has ten
cases: a cut and a stalled link on each transport, and a killed and a paused pool process where there is one.

| Start | 6075d56 | Now |
|---|---|---|
| The first of the outage | Fails | 3.1 to 3.2 s; 4.8 s with a killed native pool process |
| Of a mounted image | Fails | 0.4 to 1.3 s |
| Of a new image | Fails | 0.5 to 0.9 s |
| After a restart of the node | Fails | 0.4 to 3.7 s |

Under a real kubelet, pods kept starting through ten minutes with a paused TCP pool process, and through a restart of
the node and the kubelet. No read failed, and the node was never tainted.

## Wrong guesses

- **Waiting 1.5 s from the first failure.** A cut of 1.5 s then cost downloads, which a fault test refuses. The wait is
  now 3 s, and includes the lease for which a silent link blocks.
- **A killed native pool process** gave a first start of 5.3 s. The guess was a lookup that blocks for a lease and still
  succeeds, so the wait now counts from the start of the last successful call. That gave 4.8 s, so the guess explains a
  part at most.
- **More HTTP threads,** because a scrape waits 5 s for a silent pool and health checks queue behind it. An idle node
  may have only ten threads. A degraded node's scrape now waits 250 ms for the pool.
