# A coarse quota sample admitted a publish beyond the quota

**Found by** a sporadic failure of `AtomicQuotaTest.ConcurrentPublishesOfANodeShareTheQuota`.

**Symptom.** In 12 of 1,374 runs, two atomic publishes of 19.4 MiB were saved under a quota of 32 MiB, in a pool of 128 MiB.

**Cause.** Sampling error, which depends on the pool's random hash seed and needs no concurrency. A sample of the index stayed coarse if every
tenant's usage was four standard errors below the quota. That ignored the charge, which can bring a tenant from there to its quota. In four traced
failures, the sampled half of the index held 11 or 12 of the first publish's 40 values, so the second one seemed to fit. An overestimate likewise
refused a publish that fitted.

**Fix.** A coarse sample admits a charge only if it fits with the pending writes and that margin of four standard errors. Otherwise a sample of the
maximum precision decides, so a coarse one never refuses. A tenant whose pending writes reach the margin has its small writes checked too.

**Test.** `SkewedIndexQuotaTest`, which chooses keys in one half of the index.

**Cost.** A charge that reaches the margin, at most 1/8 of the pool below the quota, takes precise samples, as the writes of a tenant in that range
already could. The time was not measured. Samples inside read sections and the stored format are unchanged.
