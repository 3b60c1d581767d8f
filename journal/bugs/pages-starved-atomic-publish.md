# New pages kept an atomic publish from finding slots

**Found by** the history check, a model-run test.

**How it showed.** While one node inserted pages into a full index of 500 keys, every `put_atomic` of 64 new keys timed out.

**Cause.** An attempt emptied at most four pages' slots and then retried. Inserts of pages prefer empty slots, so they refilled those.

**Fix.** The transaction empties each page's slot directly before it places the marker there, in the same round trip. Recording the page
as the marker's old word was rejected: an abort would relink a page whose segment a cleaner may have retired meanwhile.

**Tests.** `test_atomic_publish_displaces_pages_in_small_index`, which a loaded machine can pass without the fix, and
`test_atomic_publish_displaces_all_pages_in_one_attempt`.

**Cost.** None beyond the evicted pages. An attempt still fails if a new page displaces one of the pages that it has chosen.
