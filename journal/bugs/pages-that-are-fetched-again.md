# Two cases in which an image's bytes are read again

**Found by** model-run tests of containers.

## S18: zstd pages have one copy if a gzip layer brought them first

On three devices, a gzip image and then a zstd image with the same file were pulled, and a device was erased during a registry outage. The zstd image's container got `EIO`.
Only a page's first insertion chose its number of copies.

**Fix.** An insertion that needs two copies looks at the segments of the pages that it finds, and replaces each single copy on condition of its version. It looks again
after a lost race. The simulator found that a replaced page can be lost meanwhile, which then counts as such a race. Erasing first was rejected without a run: each
erase takes its own round trips, and a full pool would lose the page.

**Tests.** `test_zstd_pages_that_a_gzip_layer_shares_have_two_copies` was the expected failure. `PageBatch.InsertOfTwoCopiesReplacesSingleOnes` adds the race.

**Cost.** On several devices, one more round trip for such a batch if it finds pages. The single copy takes space until its segment is evicted.

**Open.** Pages that no load inserts again keep one copy: those of an image that was pooled before `images.page_copies` was raised
(`test_pooled_image_gets_two_copies_after_the_setting_is_raised`), and by the code those that a rebuild reuses. That needs a background copy, which was not tried.

The review of the fixes, a model-run test, found that a replaced page lost its segment's retention: another tenant's zstd pull then evicted 28 to 40% of a
pinned image. A page of a retained segment is no longer replaced, and keeps one copy (`PageBatch.InsertOfTwoCopiesLeavesARetainedPageInItsSegment`).

## I20: a mapped file that exceeds the container's memory limit

A process in a cgroup of 32 MiB read single bytes of a mapped file of 64 MiB at random, for 2 s, in one run each:

| File | Reads |
|---|---|
| Under `rackpool mount` | 2,096, for which the node served 136 MB |
| Local, and cached by a process outside the cgroup | 2,354,222 |
| Local, and not cached | 214 |

So the factor of 1,000 comes from who pays for the page cache. containerd's unpacking leaves a file cached in containerd's cgroup, whereas a page from the pool counts
towards the cgroup that first reads it. There is no test, because it would need a real memory cgroup.
