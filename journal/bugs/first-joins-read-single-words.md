# The first joins of a large rack contended for a few pages

**Found by** a profile of `test_rack_keeps_every_promise[file-1000]`.

**How it showed.** 1,000 nodes that joined a new pool together saturated 32 cores for 12 to over 30 s, and the first ones had to renew their
leases meanwhile.

**Cause.** A pool without a lineage is either new or has lost memory. To tell which, each node read five words for each port, with one `pread`
each. Most lie on the same few pages, and tmpfs locks a page for each read.

**Fix.** `make_file_executor` reads each page once for each batch, and a port word is read only if its thread table was used.

**Cost.** 4 KiB of memory for each page of a batch.

**Test.** `FirstJoinTest.VerificationOfANewPoolReadsNoWordOfASharedPageSeparately`.
