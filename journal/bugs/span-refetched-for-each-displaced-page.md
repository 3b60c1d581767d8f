# A full index and a nearly full disk made a node fetch a span for most pages

**Found by** one failure of `test_second_node_reads_a_large_zstd_layer_with_a_full_index`.

**Symptom.** The second node's read exceeded 5 s, and the test took 35 s. Processor load did not reproduce it
(at most 2.4 s in 124 reads). With `fstatfs` reporting 9% free space, the same assertion failed in 3 of 3 runs,
after 42 to 49 s. The free space during the original failure was not recorded.

**Cause.** A node spills nothing if less than a tenth of the file system is free, and its page buffer took only
pages that the pool refused. A nearly full index accepts most pages, but each displaces an earlier one. Those
were kept nowhere, so reading a 12 MiB layer downloaded it 118 times.

**Fix.** A fetch that repeats within 60 s adds every page that it cannot spill to the page buffer.

**Test.** `test_span_is_fetched_at_most_twice_with_a_full_index_and_no_spill_space`.

**Cost.** Without spill space, the page buffer fills in more cases. Its limit stays 256 MiB, so a larger span
that neither the pool nor the disk can keep is still fetched repeatedly.
