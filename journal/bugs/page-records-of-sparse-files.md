# A 3 KB image stored 826 MB of tables

**Found by** the test of images.

**Symptom.** Each of 14 layers had one sparse file of 50 GiB. The image's limit was 34 MB, but the node accepted it,
and the tables' copies evicted another tenant's image from the pool.

**Cause.** The loader counted entries, names and attributes, but no page or extent records. Nothing summed the layers
that earlier pulls had loaded, or a repeated one.

**Fix.** The loader counts these records, also inside a hole and after the last block, and the merge sums all layers.
Page records are compared with the sizes in the manifest, not with the bytes that have arrived: a tiny layer with a large
hole loads before the large layers that make it legal. A manifest that lies about a layer whose download stalls can thus
hold up to 2 GiB of tables until its pull fails, as an honest one of 20 MB can.

**Test.** `test_sparse_file_beyond_the_metadata_limit_is_refused`. Its earlier form expected one file of 50 GiB to be
refused, at 60 bytes a page. A page of a hole has 36, and `tests/image/README.md` allows 56 GiB.

**Cost.** Images beyond the documented limit, which were accepted, are refused.
