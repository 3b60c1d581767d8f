# Other tenants' atomic publishes exhausted an empty tenant's quota

**Found by** the test of the core's fixes, a model-run test.

**How it showed.** Four applications each published 64 MB atomically for two tenants of their own. Up to 4% of the puts of a nearly empty
tenant inside a read section failed with `full`.

**Cause.** A node with pending writes of several tenants declared their sum under a wildcard, which other nodes charged to every tenant.

**Fix.** The wildcard is gone. A node declares only the tenant with the most pending bytes. A Bloom filter of tenants in the same 20 bits
would still charge unrelated tenants, and an exact list needs more words in the node's record.

**Test.** `WriteDeclarationTest.WritesForSeveralTenantsAreNotChargedToAnother`.

**Cost.** Other nodes do not see the pending writes of a node's other tenants, so simultaneous publishes that each span several tenants can
together exceed a quota. Two tenants still share a 20-bit tag with a probability of one in a million.
