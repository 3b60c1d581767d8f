# A spare whose etcd member could not start kept etcd at two voters

**Found by** the model-run test of several devices.

**Symptom.** A device with 32 MiB of free disk space started a member again and again. A healthy device never tried.

**Cause.** Only the device with the lowest id among those without a member could join.

**Fix.** A member [needs no disk space](full-disk-ended-private-etcd.md). For every other cause, devices report how many of their
members have failed in a row, and the spare with the fewest joins.

**Cost.** None.

**Test.** `test_spare_whose_member_fails_yields_to_the_next`.
