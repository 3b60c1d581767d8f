# A stale or wrong address redirected a rack

**Found by** the tests of the native back end and of the operator's tools, and the review of the journal.

**Symptom.** A node that was moved to `--pool-file` joined its earlier TCP pool. A refused `pool`, or one node's mistyped
`--pool-address`, cut every command and rejoining node of the rack directory off from its pool.

**Cause.** The library prefers `pool.address` to the link `pool`. Each start overwrote that file without a check, and none removed it.

**Fix.** `pool_selection.cc` changes the location only while no other process of the rack depends on it. Otherwise a node's address must
reach the same pool id, and is not published. Comparing addresses as text would refuse the pool's own machine, where the pool process
listens on `0.0.0.0`. A start on a pool file removes an earlier address. `pool` checks for other writers and binds its port before it
publishes, because in the foreground nothing can roll back after its `exec`.

**Tests.** `test_rack_directory.py`: `test_refused_pool_process_does_not_redirect_a_running_rack`,
`test_wrong_address_does_not_redirect_the_other_nodes` and `test_node_that_moves_to_a_pool_file_leaves_its_tcp_pool`.

**Cost.** One more status query when a node with new settings starts beside other processes.
