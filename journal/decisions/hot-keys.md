# Writes to a hot key

## Problem

Every publish of one key is a compare-exchange on one slot. With retries, N writers cost up to N^2
atomics, and the fabric serialises atomics per line.

## Options

1. **Retry with backoff.** `Tuning::absorbs_writes = false`.
2. **Combine within a node**, as first designed: one thread publishes the last of the queued values.
   It needs a per-key queue on the hot path, and does nothing for 1,000 nodes of one thread each.
   Not built, because option 3 combines across the whole rack with no queue.
3. **Absorb.** A failed compare-exchange returns the winner's slot. If the winner is an unconditional
   publish of the same key, it committed during this call, so this call is ordered just before it and
   has succeeded without being visible. Each writer issues one atomic.

32 nodes publishing one key, in M publishes/s, three runs each:

| A writer that loses the race | No latency | 750 ns, atomics serialised |
|---|---|---|
| Retries with backoff | 2.52, 2.66, 2.69 | 0.25, 0.26, 0.26 |
| Is absorbed | 16.2, 16.4, 16.5 | 3.90, 4.36, 4.39 |

With 1,000 nodes it kept 93% of that peak.

## Two traps

- A conditional winner has asserted its predecessor, so nothing can be ordered before it. Hence the
  `is_unconditional` bit in the header (mutant `absorb_into_conditional_write`).
- An evacuated copy also changes the slot and carries the old header, but is no write at all. Absorbing
  into it loses the update, so the versions are compared (mutant `absorb_into_evacuation`).

## One hot lock

Only the first waiter of a node polls the pool. With a strict queue, every acquisition needed a thread
switch: at 32 nodes x 128 threads throughput fell to 15% of its peak (0.03M/s of 0.18M/s). An arriving
thread may now try once ahead of the queue, until the first waiter has waited a quarter of a tick. On
4 nodes x 128 threads on a busy machine that kept 77%.

## 128 threads on each processor

The same benchmark fenced healthy nodes. The agents ran on time, but a reader that is preempted inside
its section waits for 127 other time slices, and the lease bounds exactly that lag.

- Ending the reader's section from outside would be safe for reads, which are validated afterwards, but
  not for a writer's compare-exchange, and it weakens P2.
- A longer deadline breaks the 2 s promise.
- Chosen: boosting, as in Linux's RCU. The agent gives a lagging section's thread real-time priority, and
  the thread drops it when it leaves. If only the agent ended boosts, one thread per processor and tick
  would get through, which is no better than before. 600 readers on one processor now run without a
  fence; without the boost the same test fails.
