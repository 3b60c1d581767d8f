# A busy, healthy gateway lets its watches expire

**Found by** the model-run test of the fixes for the gateway. **The fix is open** (V7). It is the rest of [J30](watch-was-slow-and-aborted-needlessly.md),
and release 0.3.0 has it too.

**Promise.** `EXEC` may abort without a write only if the tenant was stalled for 5 s.

**How it showed.** There was no fault. One connection watched 40,000 absent keys, and four others sent `EXISTS` of 20,000 other keys, with
`threads_per_tenant = 1`, the default below 8 cores. After 25 s the `EXEC` aborted, although the tenant's slowest `SET` took 1.7 s. Without the load it committed.

**Cause.** `EventLoop::renew_watches` renews 256 placeholders in each iteration. So a pass lasts one iteration for every 256 watches, which can exceed their
time to live of 10 s.

**Fix ideas, not tried.** Renew on another thread, or keep a placeholder while its node's lease lives and for 10 s after that.

**Test:** `test_watches_outlast_a_busy_event_loop`, an expected failure. It delays each round trip by 2 ms, so that an iteration is slow on any machine.
