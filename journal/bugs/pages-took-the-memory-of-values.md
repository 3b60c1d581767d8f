# Cached pages took the devices' memory from values

**Found by** the test of several devices, a model-run test.

**Symptom.** With 16 MiB for second copies on each device, 100 MiB of pages were read. Each put then failed with `full` after 10.6 s, in a pool without values.

**Cause.** A head refused the claim as a lost race. The allocator saw free segments, and so evicted nothing. Garbage had the same effect as pages.

**Fix.** The allocator recognises the refusal, and its cleaner then evicts pages that have two copies, or compacts values. Writers leave one segment's memory to
cleaners. If nothing can be freed, the put fails as in a full pool, with an error that names the devices' memory.

**Cost.** One segment of each device's memory. Single-copy pages that a head stores while it has no tail are not evicted for this.

**Test.** `test_values_evict_the_pages_that_hold_their_memory` and `test_overwrites_reuse_the_memory_of_garbage_until_values_fill_it`.
