# A restore by root disabled a user's durable witness

**Found by** the model-run test of the operator's tools.

**Symptom.** After root had restored a user's pool file, an older copy was served after a reboot. A pool process did not start.

**Cause.** Root created `FILE.progress` with mode 0600, and the user's processes took `EACCES` for a missing witness.

**Fix.** A new witness gets the pool file's owner, group and group permissions. The file's owner fails if it cannot read the witness.

**Test.** `test_restore_by_root_gives_the_witness_to_the_owner`.

**Cost.** A witness that an earlier release left to root needs a `chown` before the owner can open the pool.
