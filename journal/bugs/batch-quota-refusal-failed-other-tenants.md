# A quota refusal in a batch made other tenants' writes fail

**Found by** the model-run test of the core.

**Symptom.** Each `put_batch` began with one insert of a tenant at its quota, in a pool that was about 55% live. Of the 60,000 writes of another
tenant that followed, 4,485 failed with "the pool is full" on `file`, 7,918 on `tcp` and 10,263 on `native`.

**Cause.** After any refusal, `SessionWriter::put_group` stopped waiting for the rest of the batch, so that a full pool costs one wait and not one
for each write. A tenant's quota says nothing about the pool, but later writes then failed whenever they had to wait for cleaning.

**Fix.** A batch records the two kinds of refusal separately. Lack of space ends all waiting, as before. A quota refusal ends only the waits of
that tenant for its quota.

**Test.** `BatchQuotaTest.WritesAfterAQuotaRefusalStillWaitForSpace` has over 800 failed writes of 2,000 without the fix. With it, the case that
showed the bug has 0 of 60,000 on `file`.

**Cost.** A batch can wait for the quota, or sample it, once for each refused tenant instead of once in all; not timed.
