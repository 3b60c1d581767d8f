# A copy of a served pool file without nodes was accepted

**Found by** a model-run test of the earlier fixes.

**Symptom.** `up` accepted the copy, which then made the original file stale.

**Cause.** Only the change count identifies a copy, and only nodes' requests raised it.

**Fix.** The TCP pool process also raises it every 4 ms, and the native one whenever it sleeps.

**Tests.** `test_copy_of_a_served_pool_file_without_nodes_is_refused`.

**Cost.** An idle TCP pool process wakes 250 times a second, and an idle pool keeps one page of its file dirty.
