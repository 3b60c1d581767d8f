# A layer of small gzip members had no checkpoints

**Found by** the model-run test that followed other projects' bug reports.

**Symptom.** A read of one evicted page downloaded the whole layer if that consisted of gzip members of 64 KiB, as BGZF writes them.

**Cause.** The decoder set a checkpoint only at a non-final deflate block after 32 KiB of the member's output.

**Fix.** It also sets one at the first block of a member, after the header. Its window is 32 KiB of zeros, so the table's
format and the code that resumes from a checkpoint are those of the released versions. A table that already exists keeps its spans.

**Tests.** `test_evicted_page_of_small_gzip_members_refetches_one_span`, and the `gzip_small_members` and `gzip_small_stored_members` cases of `EncodingTest`.

**Cost.** 32 KiB of table for each 8 MiB of such a layer, as for other gzip layers.
