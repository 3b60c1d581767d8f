# After a power loss, a node served nothing while it waited for a registry

**Found by** the review of the journal.

**Symptom.** A power loss had emptied the table files and the pool, and the registry stalled. `put` on that node failed for
about 75 s for each mounted image, while `status` showed it as live.

**Cause.** The node restores its trees before it listens, and downloaded lost tables with only the registry's timeouts.
A tree that failed then stayed away until the next restart.

**Fix.** Without a keeper, a start waits 3 s in all for lost tables. Each remaining tree is restored by a thread of its
own, with retries, and keeps its path, also if `rackpool mount` asks for it first. Synchronising the tables would slow
down first starts and not help after damage. Listening first would leave every other image blocked.

**Test.** `test_node_serves_values_while_the_registry_of_a_mount_stalls`.

**Cost.** A path of `rackpool mount` whose download takes over 3 s is empty for that long after the node has started.
