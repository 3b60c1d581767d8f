# A busy, healthy gateway lets its watches expire

**Found by** the model-run test of the fixes for the gateway. It was V7, the rest of [J30](watch-was-slow-and-aborted-needlessly.md),
and release 0.3.0 has it too.

**Promise.** `EXEC` may abort without a write only if the tenant was stalled for 5 s.

**How it showed.** There was no fault. One connection watched 40,000 absent keys, and four others sent `EXISTS` of 20,000 other keys, with
`threads_per_tenant = 1`, the default below 8 cores. After 25 s the `EXEC` aborted, although the tenant's slowest `SET` took 1.7 s. Without the load it committed.

**Cause.** `EventLoop::renew_watches` renewed 256 placeholders in each iteration. So a pass lasts one iteration for every 256 watches, which can exceed their
time to live of 10 s.

**Fix.** Each tenant's `WatchRenewer` has a thread and a session of its own, from the first watch of an absent key on. A batch that fails no longer ends the pass,
and a pass that a fence ends is repeated after 100 ms instead of 1 s. A connection's renewals stop at its `EXEC`, with which they would conflict.
A second renewer has each client's watches beyond its first 256, and a batch has 1,024 keys. With one thread, another client's 20,000 watches on a link delayed by 20 ms
made a single watch expire in 3 of 3 runs, beside a real-time process that took half of the cores. Two interleaved passes on that thread still failed 5 of 8, because one
batch of the overdue watches took 7 to 13 s. Watches beyond a client's first 256 are still lost if their tenant's pass takes over 7 s.
The renewer shares the client's copy of each key: a second, lasting copy exceeded the memory cap of `test_most_and_longest_keys_are_watched_read_and_erased`.

`test_open_watches_outlast_the_time_to_live_at_a_full_quota_and_in_a_failover` once lost a watch at 40% steal time. It passed 9 of 9 runs before this fix, beside
a real-time process that took 40 to 60% of its cores, so that cause is unknown. A failover of over 6 s would explain it.

`test_watch_outlasts_slow_commands_of_its_tenant` again has a command that outlasts the time to live, and asserts that it does.

**Test:** `test_watches_outlast_a_busy_event_loop`. It delays each round trip by 2 ms, so that an iteration is slow on any machine.
