# Writers took the cleaners' reserve of device memory, and puts failed as `full` beside garbage

**Found by** CI: `test_overwrites_reuse_the_memory_of_garbage_until_values_fill_it` failed once.

**Effect.** A put waited 10 s and failed as `full`, although three quarters of each segment were garbage. Waiting does not end that state.

**Cause.** A cleaner needs one segment's memory to free any, so a writer's claim must leave that much. Each device checked this against its own
budget, which it measures every 50 ms. Devices that share a tmpfs each budget all of its free space, so claims on two devices within one interval
together took the reserve. The same can happen under a shared cgroup, where any growing process can take it too. A store into a page segment
that was claimed without memory ignored the reserve.

**Fix.** A writer's claim reads the file system's free space before and after its allocation, and is undone if less than the reserve remains.
A cgroup's usage is too expensive to read at a claim, so there a cleaner may use half of the headroom. Stores of pages leave the reserve.

**Wrong guesses.** Four copies of the test on two loaded cores did not fail: slow puts make two claims within 50 ms less likely. With values of 400,000 bytes,
3 of 10 runs failed before the fix, each with less than a segment available, and 0 of 10 after it. A check only after the
allocation is safe, but each refused attempt then charged the budget, and held the reserve for a moment.

**Cost.** Two `statvfs` calls for each claimed segment. A device that lacks memory reads the cgroup's files twice for each measurement.

**Tests.** `test_outdated_measurements_do_not_let_writers_take_the_reserve_of_cleaners` pauses the measurements, and
`test_cleaners_reclaim_garbage_after_other_processes_took_their_reserve` raises a mock cgroup's usage. Without the fix, each gets `full` after 10 s.
