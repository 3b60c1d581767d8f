# A tenant that erased the first keys of a scan escaped both quotas

**Found by** the model-run test of the core.

**Symptom.** After each refusal, a cache erased the first 1,000 or 2,000 keys of a scan. Under a quota of 25% it saved 976 MiB instead of 256, and
262,144 keys instead of 73,728. Another tenant then saved no bytes, or half of its keys.

**Cause.** Both quotas and `Inspector::estimate_index_usage` sampled the first buckets of the index, and a scan visits those first.

**Fix.** All three use `core/index/index_sample.h`. It divides the index into 64 strata and takes the same number of buckets from each, in one
batch of loads. The numbers of sampled buckets are unchanged. The same script now gives 249 to 251 MiB and 72,707 to 74,265 keys on `file`, `tcp` and
`native`. In 600 rounds of eviction with values of 500 kB, the tenant was refused at 238 to 256 MiB.

The figures in this file are those of a first version with 1,024 strata. It made a node map 66 MB of a large index, and failed
`BackgroundWorkTest.CleanLeaveOfWriterCausesNoScan`.

The sample is still the same in each call. New random buckets were not built: a refusal rests on a new sample, so a tenant that retries would be
admitted by each underestimate, and the key quota could no longer reuse the tenants of unchanged slots.

**Still open.** Refusals reveal which keys are sampled. A tenant that erased only its newest value of 16 kB after each refusal reached 259 MiB of 256
after 500 refusals, and 333 MiB after 4,000. With the newest 100 values it stayed within 254 MiB for 300 refusals.
`IndexSampleTest.KeysOutsideTheSampleCountTowardsTheQuota` is expected to fail.

**Test.** `ScanOrderEvictionTest` and `IndexSampleTest`. `SectionQuotaTest`, which is expected to fail, needs keys outside the sample, and now selects
them by the sample's rows. `SkewedIndexQuotaTest` has two more cases that do so.

**Cost.** No format changes. Over `tcp`, the first version sent the empty slots too. The model-run test of this fix showed that 25 refused puts
in one section then fenced a node at 1 Gbit/s. A batch of table ranges now uses the sparse encoding (`TcpTest.ReadsManyRangesOfATableSparsely`),
and those puts take 0.49 to 0.56 s, against 0.34 to 0.42 s before either change. For the first version, these are the median times of a refused put in three alternating runs, on loopback on a loaded machine:

| Transport, pool and values | Before (ms) | After (ms) |
|---|---|---|
| `file`, 64 MiB, 8 bytes | 0.03 to 0.06 | 0.07 to 0.08 |
| `file`, 1 GiB, 16 kB | 4.8 to 4.9 | 5.2 to 6.3 |
| `tcp`, 64 MiB, 8 bytes | 0.22 to 0.24 | 0.30 to 0.33 |
| `tcp`, 1 GiB, 16 kB | 9.4 to 10.2 | 11.8 to 19.3 |
| `tcp`, 1 GiB, 500 kB | 16.5 to 18.8 | 35.0 to 36.8 |
