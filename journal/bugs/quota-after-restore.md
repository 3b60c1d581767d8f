# After a restore, a tenant got its quota a second time

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** A tenant at its quota of 25% reached 48% by writing at once after `restore` and `up`.

**Cause.** `restore` cleared the segments' tenant tags, and only a background audit rebuilt them.

**Fix.** The tags no longer exist; see [byte-quota.md](../decisions/byte-quota.md).

**Test.** `ByteQuotaTest` covers the mechanism. The script that showed it passes.

**Cost.** None beyond that change.
