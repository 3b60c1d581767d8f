# Restore can serve the value of a refused put (open)

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** A pool file was copied slowly beside puts of one key, of which some failed with `conflict`. After `restore`, the key had a refused put's value in a few copies of 15.

**Cause.** A put writes its object before it compares versions. The copy's index was older than its segments, and a slot's block had been reused for such an object of the same key.
Nothing in a slot names the version that it linked.

**Options, none built.**

| Option | Problem |
|---|---|
| Destroy a refused object's header | It may be sealed already, and a copy can be taken in between |
| Compare versions before writing | Makes it rare. A put can still lose the race after that |
| Distrust every conditional object in `restore` | Loses saved values |
| Put bits of the segment's generation into the slot or the header's check | Needs a new pool format |

**Test.** `test_restore_serves_no_value_of_a_refused_put` is expected to fail.
