# A replaced mapping exhausted the data limit

**Found by** the test of the core, a model-run test.

**Symptom.** With a pool of 1 GiB and `ulimit -d` of 512 MiB, `malloc` failed after `leave`, and an application aborted when its writer process died.

**Cause.** A shared mapping does not count against `RLIMIT_DATA`, but the private writable zero pages that replace it did, although almost none
of them is ever allocated.

**Fix.** The replacement has `MAP_GROWSDOWN`, which Linux accounts as stack. A read-only replacement would not have served mappings that take
stores, and a shared anonymous one allocates a page for each load.

**Tests.** `test_allocation_succeeds_after_leave_under_a_data_limit` and `test_application_rejoins_after_writer_failure_under_a_data_limit`.

**Cost.** Until it is unmapped, a replaced mapping appears in `VmStk` instead of `VmData`.
