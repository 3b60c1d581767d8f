# Three cases in which an image's bytes are read again

**Found by** model-run tests of containers. **The fixes are open,** and none of the ideas was tried.

## S18: zstd pages have one copy if a gzip layer brought them first

On three devices, a gzip image and then a zstd image with the same file were pulled, and a device was erased during a registry outage. The zstd image's container got `EIO`.
Only a page's first insertion chooses its number of copies. By the code, the same holds for a start index's pages, and for images that were pooled before
`images.page_copies` was raised. An insertion without a placement hint could replace a page that has one copy.
**Test:** `test_zstd_pages_that_a_gzip_layer_shares_have_two_copies`, an expected failure.

## I19: concurrent fills download a shared layer once each

Four images with start indexes and one base layer started at once, and the registry sent that layer 4.2 times; without the indexes, once. A fill's lock is named by
tenant, repository and chain, and the layer's load lock is taken only for the verification. By the code, several tenants that start one image, and a `pull` during a
fill, behave alike. A fill could take each layer's load lock before it fetches the spans. **Test:** `test_concurrent_fills_download_a_shared_layer_once`, an expected failure.

## I20: a mapped file that exceeds the container's memory limit

A process in a cgroup of 32 MiB read single bytes of a mapped file of 64 MiB at random, for 2 s, in one run each:

| File | Reads |
|---|---|
| Under `rackpool mount` | 2,096, for which the node served 136 MB |
| Local, and cached by a process outside the cgroup | 2,354,222 |
| Local, and not cached | 214 |

So the factor of 1,000 comes from who pays for the page cache. containerd's unpacking leaves a file cached in containerd's cgroup, whereas a page from the pool counts
towards the cgroup that first reads it. There is no test, because it would need a real memory cgroup.
