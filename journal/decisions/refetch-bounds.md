# Bounds on a node's refetches

## Problem

Refetches were limited to 16 for each tenant and source, and not at all for a node. A review of the code
predicted four of these faults. All runs were on a saturated machine, once each.

| Input | Result |
|---|---|
| One stalled layer that 600 tenants have mounted; `retry_timeout` 3 s | The read had not returned when the test was killed, about 2 minutes later. It asked one more source each second, on one more thread, and each new fetch counted as progress |
| A zstd frame with a large window | Up to 128 MiB for each fetch, outside every budget |
| A layer of 33 large zstd frames, evicted twice | `EIO` from a healthy registry. A node that serves a spilled span to the rack kept that span's fetch open, and 16 such spans left none |
| A paused registry, 40 tenants, 30 readers; `retry_timeout` 15 s | With the first fault fixed, reads still failed after up to 30.1 s |
| Many sources that fail quickly | One has always just begun an attempt, which counted as progress. Not run before its fix |

The fourth was not predicted, but found by that trial. The kernel's repeats of a failed read wait up to 1 s
for one attempt. The first of them to expire began a new interval of repeats, which erased the interval in
which the others had arrived.

## Options

- **A fixed count of fetches for the node.** Rejected without a run: one stalled registry takes all.
- **Charging each zstd fetch its largest possible window in advance.** Rejected without a run: common
  windows have 8 MiB, so 1,280 MiB would admit 10 fetches where 160 fit.
- **Shares of the free slots,** as the control socket admits requests. Chosen, with the same class, by
  registry, blob and tenant. Windows are charged as they are written, with the loads' rule but to a
  separate budget, so that no pull can fail a running container's read.

A read now asks as many further sources as have been late, so their number doubles each second. Serving a
span ends its fetch. Earlier intervals of repeats are kept for one timeout: the slowest read of the fourth
input took 16.1 s.

## A wrong attempt

Counting every retry without bytes as failing broke recovery: a read that arrived just after an outage
failed without one attempt (`ChainTest.TimeoutCountsFromTheArrivalOfARead`). A retry now counts as failing
only for the reads that have already seen that source fail.
