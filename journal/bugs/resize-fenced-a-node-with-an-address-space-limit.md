# `resize` fenced a node with an address-space limit

J25. **Found by** the model-run comparison of the manual with the promises.

**Symptom.** Under a limit below 128 times the pool's first size, a growth fenced the node once.

**Cause.** `RLIMIT_AS` counts reserved addresses, so such a node maps only the pool's current size. It detached itself to map the grown pool.

**Fix.** It asks for a random address between 1 and 65 TiB, where the kernel places nothing by itself, and extends all its mappings of that pool with `mremap` before it adopts
the new size. It still detaches itself if that fails, as when the grown pool exceeds the limit.

**Rejected.** Reserving an eighth of the limit would pass the test, and only move the size at which the node is fenced.

**Wrong turn.** The list of mappings was first a static variable of a function template, so each caller had its own. The first test passed, because it read no added segment.
A read of one crashed, and is now the second test.

**Tests.** `test_resize_fences_no_node_with_an_address_space_limit` and `test_node_with_an_address_space_limit_reads_the_added_segments`.

**Cost.** One thread of such a node, which may be its lease thread, takes the address-space lock at each growth.
