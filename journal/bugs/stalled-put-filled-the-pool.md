# One stalled put filled the pool

**Found by** the test of the library, a model-run test.

**How it showed.** One thread's `put` waited for a page of its value that never arrived. Another thread overwrote two keys, and was refused after 108 MiB of 128.
The node stayed live with 116 MiB writable, and other nodes' puts failed too.

**Cause.** A block is written under its appender's mutex, and the sealing waits for every such mutex. That wait had no timeout, and the lease did not depend on it.

**Options.** Skipping the busy appender would keep the other values of its segment writable for as long as the stall. Fencing after a fixed time would fence a node
whose link is only slow.

**Fix.**

- `put` touches each page of its value before it takes the mutex. A slow mapped file thus delays only its own call.
- A sealing that has waited for one interval opens a read section, which it renews whenever the mutex's holder makes progress, such as a chunk of 4 KiB. Any other stall thus
  gets the node fenced, and allocations on all nodes wait for that fence as they do for a paused reader.
- The wait ends when the port is detached, so the node rejoins although the thread is still stalled.

**Tests.** `test_stalled_put.py`. The simulator's mutex has no timeout, so it does not cover this.

**Cost.** One load per page of a value, and one private store per chunk. A thread that makes no progress inside an append for `renew_deadline` now costs its node a fence,
as inside a read section. Until that fence, the node's latest values stay writable.
