# The unread pages of a mount evicted a running image

**Found by** the model-run test of images.

**Symptom.** In a 256 MiB pool, a mount of 400 MiB that nobody read left 0 to 8% of another tenant's running image.

**Cause.** Protected segments were ranked by their last insert or use. A load's were 0 s old, and a running image's 2 to 3 s.

**Fix.** A segment that is protected but was never used ranks 5 s older than its last insert: below running images, and above
those that have been idle for longer. A running container marks its segments as used. A load does so only if it is
for a container and the image fits in half of the pool.

**Test.** `test_unread_pages_evict_no_running_image`.

**Cost.** If the pool is full of pages that were used in the last 5 s, a mount or the start of a larger image evicts its own
pages, and reading those downloads them again. Released nodes still rank segments as before.

**Open.** The start of an image of up to half of the pool still evicts running images if its container then reads nothing: the
`small_starts` case of that test. Marking no load as used was tried. That case then passed, but all three cases of
`test_new_image_displaces_unused_ones_and_is_fetched_once` failed, because the layer was downloaded again. The two tests differ in what the
container reads after the load, which the node cannot know when it evicts.
