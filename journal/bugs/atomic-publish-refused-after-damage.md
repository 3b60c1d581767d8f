# An atomic publish was refused although the pool had space

**Found by** the review of the journal, a model-run test, in the entry about seed 130273833 of [simulator.md](../decisions/simulator.md).

**How it showed.** After stray stores into the summaries of free segments, `put_atomic` returned `full` in an empty pool. The simulator's last check had been given a retry for it.

**Cause.** Such a segment looks like one in use whose permission word was zeroed, so it must be audited and cleaned first. Three things made that outlast the wait:

- `put_atomic` stopped waiting for space after one lease, where a put waits for five.
- The audit paused for three quarters of its time, although values were waiting for its segments.
- The cleaner searched each segment in round trips of 64 KiB.

**Fix.** All appends of an atomic publish share the timeout of one put. The audit does not pause while it holds segments and values wait. The search reads at least 512 KiB at a time
unless the port is direct. Freeing the segment without an audit was rejected: a second stray store could then make the pool allocate a block twice.

With all 32 summaries damaged and round trips of 20 ms, the publish now succeeds after 6 s; it was refused after 10 s. A recovery that takes over five leases still ends in a refusal, as documented.

**Tests.** `test_damaged_free_segments.py`, and the simulator's last check, which no longer retries.

**Cost.** On a pool that is being cleaned, `put_atomic` can wait for five leases before it is refused. An audit that values wait for reads the index four times as fast.
