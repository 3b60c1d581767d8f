# Puts wait for segments when many nodes write

**Found by** the model-run test of the limits, which diagnosed two failures of the release check of 0.3.0. **The fix** and its cost are in
[the order of allocations](../decisions/order-of-allocations.md). The tests are `SegmentWaitTest`, in virtual time.

## J17: other nodes keep the open segments

32 nodes each overwrote 20 values a second in a pool of 256 MiB that was 86% full. A put waited 10.3 s and failed with `full`, while thousands succeeded and 24 MiB
were free. One node with the same puts waited at most 0.14 s. Each writing node keeps its open segment until that is full or idle, whatever the pressure, and the
others poll without a queue. The timeout is checked only between attempts, so a backoff, `wait_for_admission` and `help_cleaning` can each extend it.

A build that closed its open segments at each sealing under `Signal::pressure` had a longest put of 0.5 s, no refusal, and 1.7 times the throughput.
**Tests:** `PutGetsASegmentWhileOtherNodesKeepTheirsOpen`, `OldestWaiterPrecedesFasterNodes` and `SlowNodesThatOutnumberTheSegmentsKeepWriting`.

## S9: one attempt makes hundreds of round trips

320 nodes began to write into 256 free segments, with round trips of 70 ms. Puts were still blocked after 24 s; with 80 nodes they took 1.4 s.
`SegmentTable::claim_free` and `reopen_any` try each segment of one stale sample, with a round trip each, while `claim_mutex_` is held. In
`torture --nodes 1000 --devices 4 --transport file --seed 3275583245`, that took over 28 s of each wait of 30 s. With at most three claims in an attempt, the longest
put of the 320 nodes took 12.2 s.

The false fences of that run are less well understood. One thread of normal priority serves all pipes of a device, without precedence for leases or a pacer. Two thirds of the
clients' samples were the spin in `PipeChannel::wait`, and waiting links polled for the map 16,000 times a second. A build without the spin, with rarer polls and
bounded claims completed 3.5 times the calls, but still fenced nodes. [Leases on overloaded devices](../decisions/leases-on-overloaded-devices.md) has the changes for that.

**Tests:** `AllocationThatLosesEverySegmentEndsWithinFiveLeases` and `PutsOfManyThreadsOnASlowLinkEndWithinFiveLeases`.
