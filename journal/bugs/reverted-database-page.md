# A reverted page of a node's database gave old records

**Found by** the review of the durable commit count.

**How it showed.** A page of `records.db` that a disk had put back to an earlier version passed the integrity check and the commit count, so the node
used old records.

**Cause.** Each version of a page is valid in itself, and the count covers only the first page and the log.

**Fix.** Each checkpoint adds the hashes of the page versions that it replaces to `records.db-commits`, which keeps the latest 16,384. A database
that has such a version outside its log does not open. A checksum over all rows was rejected: it cannot tell a reverted page from one damaged row,
which must fail only its own image.

**Cost.** A checkpoint reads each changed page twice, and writes up to 128 KiB without a synchronisation. An open reads the whole file. Older
versions, and those of a checkpoint on a full disk, are not recognised, and a page that reverts under a running node is found at its next start.

**Test.** `DatabaseTest.ARevertedPageIsReportedUntilTheCommitCountIsDeleted` and `APageMayReturnToAnEarlierVersionAcrossAnInterruptedCheckpoint`.
