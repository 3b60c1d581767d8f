# On a congested link, a node runs two starts at a time

**Problem.** Only layer loads queued. Over an overloaded TCP link, any number of starts ran at once and slowed each other down.

**Measured** before the change, on busy cores, with 50 ms of link delay and images of 5.6 MiB: one start took 36 s, and four at
once took 42 s each.

| Option | Result |
|---|---|
| Refuse every start that has run for 10 s on a congested link | Bounds all starts, but on that link not even one could ever succeed |
| Always limit the number of starts | A slow registry would block other tenants' starts on a healthy rack |
| **Limit them only while the link is congested** | Two starts progress. The others wait 10 s for their turn, and then exit with 4 |

The first two starts send no probe. Each further one costs a round trip on a healthy TCP link, and nothing on a mapped pool.

**What remains.** An admitted start has no timeout. The queue covers a start's pull, and not the reads of its container.
