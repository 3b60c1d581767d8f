# A lost page of port words repeated incarnations and versions

**Found by** the test of the core and the library, a model-run test.

**Symptom.** After a pool lost the page of its port words, nodes rejoined as earlier incarnations. Versions repeated, a stale
conditional put overwrote a saved value, and a lock stayed held. A loss of the first 2 MiB while no node ran also reset the tokens.

**Cause.** Zero is the port word, the lineage and the epoch of a new pool, so lost memory passed for one.

**Fix.** A zero counts only if no word on another page contradicts it (`core/membership/memory_loss.h`):

| Zero | Contradicted by | Result |
|---|---|---|
| One port word | The replica of its lease, or its recovery word | The attach fails with `corrupt`. The next start of the stopped file repairs the word |
| All port words | Any of those, the epoch, or a zero in a token counter or index slot that was created non-zero | Every attach fails |
| The lineage of a file | The same, or a thread table | The file is refused |
| Every replica of the epoch | A lease with a later epoch | Every attach fails |

`restore` skips 65,536 incarnations beyond the count in the recovery word or thread table. Without a lineage, it does so for every port.
A `file` node whose thread table has its count, and a running native pool process, still repair a port word themselves.

**Tests.** `test_lost_pages.py`, and the tests of lost words in `ControlWordTest`.

**Cost.** One more round trip for each attach, and a few for the first of each id. A file that has lost its lineage needs a `restore`,
and a DAX device that has lost port words needs a backup. The simulator's initial pool has a used port and a non-zero token counter.

**Limit.** A `tcp` or `native` pool that release 0.2.0 or older created still passes for a new one if, while no process uses it, one loss
covers everything from the port words to the recovery words but ends before the index.
