# A larger index lowered quotas and took the cleaner's headroom

**Found by** a model-run test of `rackpool resize --index-capacity`.

**Symptom.** A tenant's puts were refused after a growth. After a growth into all available memory, overwrites waited 0.5 to 1.9 s.
A capacity above 2^35 was reported as an attempt to shrink.

**Cause.** The quota was a percentage of the segments that the levels left, and a level could take all spare segments but one.

**Fix.** The quota keeps its base, up to 90% of what the levels leave, or its own percentage if that is higher. Without that bound one
tenant could fill the rest of the pool. A level leaves a third of the values' size spare, and at least an eighth of the pool, so the
values stay below the bound. A refusal names a sufficient pool size. The margins were not tuned. The same workload is now refused any level.
A first version took the unsealed part of open segments as free, and allowed it 16 MiB: the longest call of one run then took 186 ms.

**Tests.** `ATenantKeepsItsByteQuota`, `ALevelLeavesHeadroomOrNamesASufficientPoolSize`, `ARefusalNamesTheSizesAndChangesNothing`.
