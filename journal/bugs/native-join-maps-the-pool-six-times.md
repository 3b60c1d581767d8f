# A native join mapped the pool six times

**Found by** the test of the core and the library, a model-run test.

**How it showed.** With a pool of 8 GiB, `Node::join` failed under a limit of five pools plus 6 GiB. The manual promises three.

**Cause.** The fabric, the incarnation and the inspection link of the first lease each mapped the file twice, for loads and for stores.
So did the holder of the fencer's file lock.

**Fix.** Inspection links share the fabric's mapping, as on `file`, and that mapping's second half ends with the mailboxes. The fencer's lock maps nothing.

**Tests.** `test_join_needs_three_mappings`, and `test_node_rejoins_under_address_space_limit` with the same margin on both back ends.

**Cost.** A `SIGBUS` of an inspection link also replaces its fabric's mapping. Later inspection links then map the file themselves.
