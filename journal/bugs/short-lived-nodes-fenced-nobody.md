# Nodes that each ran for less than `renew_deadline` fenced nobody

**Found by** the model-run test of the core.

**Symptom.** The rack's only long-lived node was paused while it held a lock. Every 0.3 s an application joined and waited 0.7 s for that lock. After
10 s the node was still `live`, with a lag of 2,407 epochs, and all 34 calls had timed out.

**Cause.** A lease expired only by the scanning node's `EpochHistory`, which starts empty at each join.

**Fix.** The ticker also counts epochs. A heartbeat or lease expires once it lags by more than its maximum age plus a quarter of `renew_deadline`,
in ticks, plus two. Epochs start at least `tick_interval` apart, as `has_lock_extension_ended` already assumes, so such a record has really missed
its deadline. A stall of the whole rack adds no epochs. The quarter is the most that `EpochHistory` omits for stalls, so a node that had watched
all those epochs would have fenced already. The wait for a fenced holder's lock extension is unchanged.

**Remains.** The epoch stands still while no node runs, and during each takeover of the ticker. Such time does not count, so among short-lived
nodes a fence can take longer than 2 s. A node that leaves before its takeover delay never ticks.

**Test.** `ShortLivedNodeTest.APausedNodeIsFenced` reaches a lag of six deadlines without the fix. With it, the case that showed the bug fences
the node on `file`, and only 3 of 34 calls time out.

**Cost.** Two divisions in each scan; not timed. The format is unchanged.

**Regression**, found by the model-run test of this fix. If a 0.2.0 application with a timer of 2 kHz advanced the epoch too fast, the count fenced
a section of 0.5 s. A node now counts epochs only until its history has a deadline. That script still fails, by the code because its nodes have just
joined. With the restart of its node 2 s earlier, 3 of 5 readers were fenced, against 4 of 5 before. The README lists this. No test of the project covers the change.

**Undone, and restored.** 1745819 removed the fix because of [violations](torture-failures-on-a-slow-machine.md) that came from the checker. It is back in
its first form, since no program of 0.2.0 can join a pool of format 4.
