# A pool did not return after a restart of all devices with little memory

**Found by** the test of several devices, a model-run test.

**Symptom.** Each of three devices had its third of the pool and 40 MiB more. After a restart of all during writes, they logged "cannot add a replica" without end,
and no value was readable.

**Cause.** A head that was one record ahead of its tail was restored, and the restore allocated its whole shard. A restored tail likewise kept its whole
shard, which left no room for the new tails.

**Fix.** A restore keeps memory only for value segments, and for page segments whose file range has data. It releases the others. `SEEK_DATA` alone
would not do: a tmpfs reports allocated memory that was never written as a hole, as in an empty level of the index.

**Cost.** A restore punches each free segment of its shard.

**Test.** `test_pool_becomes_redundant_after_a_restart_of_all_devices`.
