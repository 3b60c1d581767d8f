# `prefetch` succeeded with nothing resident

**Found by** the test of images. The third `prefetch` within a minute, each after an eviction, loaded no page
and printed no warning.

**Cause.** It read each absent page, and a read also succeeds from the node's spill file without inserting the
page.

**Fix.** `prefetch` inserts each page that it has read. At its end it counts the absent pages for the
command's warning. Counting refused inserts would miss the pages that a later one evicted.

**Test.** `PrefetchTest`.

**Cost.** One more lookup of each page, and a copy of each page that `prefetch` waits for.
