# Publishes for several tenants exceeded a quota

**Found by** a model-run test of the earlier fixes.

**Symptom.** Six simultaneous publishes, each for two tenants, stored 186 MiB under a quota of 51 MiB.

**Cause.** A node declared only its tenant with the most pending bytes.

**Fix.** A node declares every tenant with over a segment pending, in three words of its record. A tenant keeps its word, so that no
reader misses it. Beyond three tenants, several share a word, which has a Bloom filter and the largest of their sums.

**Tests.** `test_publishes_for_several_tenants_share_the_quota` and `WriteDeclarationTest.EveryTenantOfANodeIsDeclared`.

**Cost.** After a declaration, a sample loads three words for each node id instead of one. While a node has large writes pending for over three
tenants, the filter can charge an unrelated tenant, whose write near its quota then waits or is refused. The two words were unused.
