# Restore served the value of a refused put

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** A pool file was copied slowly beside puts of one key, of which some failed with `conflict`. After `restore`, the key had a refused put's value in a few copies of 15.

**Cause.** A put wrote its object before it compared versions. The copy's index was older than its segments, and a slot's block had been reused for such an object of the same key.
Nothing in a slot names the version that it linked.

**Fix.** A failed put leaves no object. A conditional put first compares versions, and writes nothing if they differ. A put that fails later, because it lost a race or
for any other definite reason, overwrites its header with a filler before it returns.

| Rejected option | Reason |
|---|---|
| Distrust every conditional object in `restore` | Loses saved values |
| Mark an object after its commit | A crash between the two steps loses the key at the next `restore`, and the object may be sealed |
| Put the segment's generation, or the epoch, into the header | The control words of a torn file can have any age too. It also distrusts saved values that were written during the copy |
| Put bits of the generation into the slot | The only complete fix. But a pool of 4 TB has one spare bit, and old nodes cannot read such a slot, so no running rack could be upgraded to it |

**Tests.** `RefusedPutTest` and `test_restore_serves_no_value_of_a_refused_put`.

**Cost.** A conditional put, batch or atomic publish takes up to two more round trips, and one more if it fails at its commit. One whose condition already fails takes
fewer, and no space. Unconditional puts and pages are unchanged.

**Sealed objects.** At first the object stayed if it was sealed during the call, because page tables protected the sealed prefix. The executor now
accepts a line with its address's overwrite key anywhere in the node's open segments, so every refused object is replaced
(`test_restore_serves_no_sealed_value_of_a_refused_put`). Delaying the seal until the commit was rejected, because a slow batch would
leave other saved values unsealed.

**What remains.** A copy or a write-back can read the object during the call. An old slot of the same key must then also have exactly its address. Those
bytes are the same as if the put had succeeded, and the object must be complete before the compare-exchange that decides.
