# One tenant's token limit aborted every import

**Found by** the test of the fixes for backups. No release has it.

**How it showed.** With over 100 tokens of one tenant in the pool and the export together, no later tenant got its tokens or its quota.

**Cause.** The first `full` ended the import of the reserved records.

**Fix.** Revocations come first. The import continues with the other tenants and the quotas, and then fails with the name of the tenant.

**Cost.** None.

**Test.** `test_token_limit_of_one_tenant_skips_no_other_tenant`.
