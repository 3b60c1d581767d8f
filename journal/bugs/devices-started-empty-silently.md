# A lost pool of several devices was replaced without a report

**Found by** the model-run test of the operator's tools.

**Symptom.** After a power failure, `up` succeeded, no log named a loss, and every key was absent.

**Cause.** A pool without replicas was created as at a first start, although the map files named an earlier one.

**Fix.** `up` warns if the pool's id differs from that of the saved maps, `pool` warns if a device has a map but no memory, and
each device logs the replacement. See [the design](../decisions/map-lineage.md).

**Cost.** None.

**Test.** `test_up_reports_that_the_devices_have_lost_the_pool`.
