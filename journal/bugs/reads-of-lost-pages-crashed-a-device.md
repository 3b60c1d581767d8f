# After a failover, reads of lost pages crashed a second device

**Found by** the test of several devices, a model-run test.

**Symptom.** With less memory than two full copies, one device was killed and a node read its pages again. A survivor died with `SIGBUS`.

**Cause.** A head has holes where only its tail stored pages. Once it served reads, each load from a hole allocated a page of the full tmpfs.

**Fix.** A head answers a read of a released segment with zeros, without a load. A node on `file` sends its reads of single-copy pages to the device while
their shard has only a head that has lost pages.

**Cost.** Those reads are messages until the repair ends.

**Test.** `test_reads_of_lost_pages_take_no_memory_from_the_survivors`.
