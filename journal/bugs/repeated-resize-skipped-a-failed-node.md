# A repeated `resize` skipped the node that had failed to start

**Found by** the model-run test of plain use. A new node's gateway port was in use, so `resize --nodes 3` failed. After the port was freed, the same
command exited with 0, and the node stayed `absent`, in 6 of 11 attempts.

**Cause.** A node joins on one thread while it starts its services on another. If the join came first, the failed node had an incarnation and a log,
which is how `start_added_nodes` recognises a node that has left on purpose.

**Fix.** After a failed start, `resize` ends each node of that batch that is not ready, and deletes its log. The error quotes the last line of the first
failed log, as for `up`. The other logs are lost. A `resize` that is killed before that step still leaves such a node to `fault restart`.

**Test:** `test_repeated_resize_starts_the_nodes_that_have_failed`.
