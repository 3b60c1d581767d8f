# A short registry outage at a node's start destroyed a container's files

**Found by** the model-run test of the services' fixes.

**Symptom.** With its tables lost from disk and pool, a node restarted while the registry answered 503. A running
container died of `SIGBUS` long after the outage.

**Cause.** A tree's mounts were [kept](start-beside-a-keeper-waited-for-a-registry.md) only after the start's timeout,
not after an earlier error.

**Fix.** They are kept after any error while a container has the tree as its root or as a volume.

**Tests.** `test_container_survives_a_registry_outage_at_the_node_start`.

**Cost.** A failed restore reads the mount tables.

**What remains.** A read between a failed attempt and the next successful one fails at once. A path of `rackpool mount`
that no container uses is mounted anew, so a file that was open there must be reopened.
