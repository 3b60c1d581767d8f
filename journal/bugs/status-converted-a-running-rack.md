# Any command converted the pool of a running 6974bd1 rack

**Found by** a model-run test.

**Symptom.** All nodes of a 6974bd1 rack were cut off. The new `rackpool status` converted their pool, which the old release could then neither heal nor join.

**Cause.** The conversion tested only the locks on the pool file. A node that is cut off neither maps that file nor keeps it open.

**Fix.** A conversion through a rack directory also fails with `conflict` while one of its nodes holds its `process.lock`. A new node still converts the pool,
so that `fault restart --all` upgrades such a rack.

**Test.** `test_no_command_converts_the_pool_of_a_node_that_is_cut_off`, which holds that lock itself. Also checked once with a build of 6974bd1.

**Cost.** None for a pool of the current format.
