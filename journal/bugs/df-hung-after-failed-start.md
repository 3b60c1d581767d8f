# `df` hung after `leave` of a dead node, and after a failed start

**Found by** the test of the operator's tools.

**How it showed.** The host's `df` blocked after `fault kill` and `leave`, and after `leave` and a start whose metrics port was in use.

**Cause.** Only a node that had served until SIGTERM masked its FUSE mount, and every start unmasked it.

**Fix.** The node also masks it when it exits with an error. `leave` masks it once the process has ended, under the rack's lock, which excludes a successor's start.

**Tests.** `test_df_returns_after_leave_of_a_dead_node` and `test_df_returns_after_a_failed_start`.

**Cost.** `leave` of a node that has a mount waits for a concurrent start or `down` to return.
