# With unwritable records, a lazily started container got `EIO`

**Found by** the test of the clients and connectors.

**How it showed.** `records.db` became unwritable before the verification. A read of an evicted page then failed after 120 s beside a healthy
registry.

**Cause.** The fill dropped its fetcher at the verdict, but a refetch needs the resolved records.

**Fix.** A confirmed fill keeps its fetcher until the records are written.

**Cost.** None.

**Test.** `test_evicted_page_is_read_although_the_verdict_cannot_be_recorded`.
