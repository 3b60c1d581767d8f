# The tombstones of a failed writer held their slots and quota

**Found by** reading the code, and reproduced by the model-run test of the core library.

**Symptom.** After six kills of a writer of atomic erases, a tenant that never had a value was charged for 352 keys, until each was read.

**Cause.** `put_atomic` leaves its tombstones to the sweep if it fails, but only an expiry time started the sweep.

**Fix.** The recount that follows every fence reads each header anyway. If it finds a tombstone, it starts a pass of the sweep. A signal from each
writer was rejected: every pool with atomic erases would then scan its index once a minute.

**Test.** `TimeRequestTest.TheTombstoneOfAFailedWriterIsErasedInAPoolWithoutATime`.

**Cost.** A pool in which that has happened keeps sweeping once a minute.
