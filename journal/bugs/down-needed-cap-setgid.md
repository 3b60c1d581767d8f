# `down` failed for a root that cannot change its group

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** In a user namespace or without `CAP_SETGID`, root's `down` failed if its own pool file had another group,
and left a crashed rack's file marked as in use.

**Cause.** [Stopping the file as its writer](sudo-down-left-pool-file-in-use.md) switched ids even for root's files.

**Fix.** Root keeps its ids for a file that it owns.

**Test.** `test_kept_pool.py`: `test_root_without_cap_setgid_stops_its_pool_file_of_another_group`.

**Cost.** None.
