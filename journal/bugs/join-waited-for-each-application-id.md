# A join waited for a missing pool process once for each id

**Found by** the model-run test of the operator's tools.

**Symptom.** Without a native pool process, `export`, `import`, `list` and joins failed after 96 s.

**Cause.** `attach_application` tried the next id after `unavailable`, which is meant for a cut link. Each of the 48 ids then
waited 2 s.

**Fix.** It tries the next id only after a refusal that took less than 1 s.

**Tests.** `test_export_fails_in_time_without_native_pool_process`.

**Cost.** A join that meets a cut id while it is stalled for 1 s fails with `unavailable`.
