# A lost page of pins let a zero-copy mount read another tenant's values

**Found by** the test of clients' histories, a model-run test.

**Symptom.** After the device lost the page of the pin planes, cleaners reused a mapped segment for values.

**Cause.** Zero means unpinned. A segment whose permission word was lost also ignored its pins, if a writer of values claimed it while
none of its pages was linked.

**Fix.** Each pin has a replica on another page, and either counts. A canary does not fit, because 0.2.0 reads every bit as a pin. A new pool
has the replica of its planes and host words in its padding. A pool of 0.2.0 has no padding, so there the replica of a plane word takes an entry of the
advisory load history, under a 32-bit check, while it has a pin. A pinned segment goes to its audit as a page segment.

**Tests.** `PinTest.PinAndItsHostSurviveALostPageOfEitherReplica`, `PinTest.PinOfAnUnlinkedPageSurvivesALostPermissionWord`, `UnpaddedPinTest`.

**Cost.** Twice the round trips to pin or release, and one or two more lines for each plane and 8 sampled segments.

**Limits.**
- A node of 0.2.0 neither writes nor respects the replica. If it releases a newer node's pins, their replica stays until a newer node releases it.
- One loss that covers both replicas is not detected. With the default `lock_capacity`, they are at least 256 KiB apart.
- In a pool of 0.2.0, the history has room for about 64 node ids per MiB of segment size, and host words have no replica. Pins whose
  host word is lost stay until their node id pins again or [repairs them](missing-pin-replica.md), and then belong to its current host.

## In format 4

The replica is gone. A cleared bit is a pin, so a lost page pins its segments for every node, and a zero host word stands for an unknown host. That
alone would pin them for ever on behalf of nodes that never run, so a node's bits count only while its host word is not the constant for no host.
Each host's periodic release removes its own excess. The host words lie on other pages than the planes. If both are lost, each node id that no
running host maps pages under needs `rackpool fence --node`.

**Tests.** `PinTest.PinSurvivesTheLossOfAllItsWords`, `PinTest.ReleaseRemovesThePinsOfALostPlane`.

## The other tables, by their code

| Table | After a lost page |
|---|---|
| Epochs, tokens, port words | See [lost-counter-replicas.md](lost-counter-replicas.md) and [lost-port-words.md](lost-port-words.md) |
| Locks, grants, lock names | See [lost-lock-memory.md](lost-lock-memory.md). A name without its check proves nothing |
| Permission words, segment words | The other of the two contradicts it, and the segment is audited |
| Signals, usage, load history, load locks, load progress | Advisory: a wait, a repeated load or an early eviction |
| Recovery words | The rollback is repeated |
| Transactions | See [lost-descriptor-page.md](lost-descriptor-page.md) |
| Index | See [lost-index-memory.md](../decisions/lost-index-memory.md) |
