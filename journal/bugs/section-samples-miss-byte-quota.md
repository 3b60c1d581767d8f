# Puts inside a read section miss the byte quota

This bug is open.

**Found by** the test of the core's histories, a model-run test.

**Symptom.** In 1 GiB with an `index_capacity` of 8,000,000 and a quota of 256 MiB, eight tenants that put values of 500 KiB inside read sections saved 246 to
318 MiB each. Outside a section they saved 246 to 263 MiB. In 256 MiB with the default index and a quota of 128 MiB, twelve tenants saved 121 to 145 MiB.

**Cause.** A sample inside a section stops after 131,072 buckets, whatever its variance, and still counts as precise. In a larger index it sees few of a
tenant's large values, so its error can exceed 3% of the pool in either direction.

**Options.** Only the first was built.

| Option | Verdict |
|---|---|
| No limit on the buckets | It corrects the test's case, but a section with 100 refused puts got its node fenced in 3 of 3 runs. With the limit, that section took 0.4 to 0.6 s |
| A time limit for each sample | A section with many puts multiplies it |
| A time limit for each section | Later puts, slow links and [shared samples](quota-samples-fenced-node.md) keep the error |
| Renew the section between loads | Impossible after `find` |
| Refuse within the margin of error | It refuses puts that are far below the quota |
| Precise samples on another thread | A new node has none, as in [byte-quota.md](../decisions/byte-quota.md), and an erase would not take effect at once |

**Test.** `SectionQuotaTest.APublishInASectionStaysWithinTheQuota`, which is expected to fail.
