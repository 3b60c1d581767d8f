# A lazy read outlasts `images.retry_timeout` while its layer is truncated (open, I24)

**Found by** the model-run review of the fixes for fills.

**Promise.** A read of a page that the pool lacks gets `EIO` after `images.retry_timeout` without progress.

**How it showed.** The registry closed each response at 2 MiB of a layer of 4.5 MB, and answered 503 beyond that offset. A read of the layer's end still waited
after 180 s with the default timeout of 120 s. With 15 s, it failed after 71 s, or still waited after 140 s beside pulls from the same repository.
With 503 for the whole layer, it failed after 15 s.

**Cause.** Each attempt of the fill downloads the same bytes again, and they call `Fill::record_progress`. `run_fill` discards that progress only for an invalid image.
So the read ends only once the delay between two attempts exceeds the timeout. That delay grows with the download's duration, and since ac2b079a every pull from the repository ends it.

**Not fixed.** No fix was tried. After a failed attempt, only bytes beyond those of the earlier attempts should count.

**Test.** `test_lazy_read_times_out_while_its_layer_is_truncated` is a strict expected failure. It passes with 503 for the whole layer.
