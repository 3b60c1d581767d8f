# Beside a keeper, a starting node waited for a stalled registry

**Found by** a model-run review of the journal.

**Symptom.** With one mount's tables lost from both disk and pool, the node served no value and no other image until the
registry's timeouts had passed.

**Cause.** The [start's timeout](start-waited-for-a-registry.md) did not apply beside a keeper, because requests for a
layer that is not served fail.

**Fix.** After 3 s such a tree is restored in the background too. Its mounts stay, and it gets their layer numbers again
if the identities match. Reads of those layers wait for the first attempt, and fail after it until a later one succeeds.

**Tests.** `test_node_with_a_keeper_starts_while_a_registry_stalls`.

**Cost.** A download that takes over 3 s starts again.

**What remains.** A start still waits for the lost tables of a tree that 0.2.0 or an earlier release mounted, and for an
image that has only the tables of 0.1.0 (`test_upgraded_node_serves_values_while_a_registry_stalls`).
