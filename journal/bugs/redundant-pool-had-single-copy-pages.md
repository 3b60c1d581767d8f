# Pages that need two copies kept one after a shortage of memory

**Found by** the test of the core's histories, a model-run test.

**Symptom.** 48 MiB of pages were loaded while the heads had no memory. `is_redundant` was true, but the loss of one device lost 18 to 21 MiB of them.

**Cause.** A head allocated a page segment at its first store, and dropped the lines if that failed. At the claim it cannot tell whether the segment will be marked.

**Fix.** A node claims a segment for pages with two copies with the label of values, and changes the label in the batch that initialises the segment's words.
The head thus allocates it or refuses the claim, and the node evicts other pages or serves the read uncached.

**Cost.** One more operation for each such segment, and no round trip. A node of 0.3.0 still claims as before.

**Test.** `test_pages_of_a_redundant_pool_have_two_copies_after_a_shortage`.
