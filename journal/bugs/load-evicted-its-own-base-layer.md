# A load evicted its own pooled base layer

**Found by** the model-run test of the core's fixes.

**Symptom.** In a pool full of finished containers' images, a mount, or the start of an image of over half of the pool, evicted its
pooled base layer. That layer was downloaded 2.01 and 1.81 times.

**Cause.** Since `unread-pages-evicted-a-running-image.md`, these loads protected their pages without a `use_age`. The base layer
kept its old last use, and so was the first to be evicted.

**Fix.** They pass a `use_age` of 5 s, which is the rank of their new pages: below running images, and above those that have been idle
for longer. A `use_age` of 5 s or more does not mark a segment as reused, because that would rank new pages at their insert.
The layer is downloaded once.

**Test.** `test_load_does_not_evict_its_pooled_base_layer`. `test_unread_pages_evict_no_running_image` checks the upper bound of the rank.

**Cost.** These loads update one more word for each sampled segment, as in released versions.
