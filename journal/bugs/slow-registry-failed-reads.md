# Reads got EIO from a registry that never failed

**Found by** the model-run test of images.

**Symptom.** A read failed at `images.retry_timeout` while a registry that ignores `Range` sent the bytes before its span. With a
latency of 1.5 s, 8 of 40 concurrent reads of evicted spans failed too.

**Cause.** `BlobDownload` discarded the bytes before the range without reporting progress. A read's wait in the queue of its layer counted
against the timeout, so a late read failed as soon as its own fetch had lasted 1 s without a byte.

**Fix.** The sink gets an empty part for discarded bytes. The timeout counts from the last page that the source produced while the read
was queued.

**Tests.** `RefetcherTest.LongPrefixFromARegistryThatIgnoresRangesFailsNoRead` and `LongWaitBehindServedReadsFailsNoRead`.
`ChainTest.TimeoutCountsFromTheArrivalOfARead` expected an error at the first 503 just after the registry had served a page, which is
this bug. It is now two tests with the same assertions, and the registry has served nothing in the one that expects the error.

**Cost.** In an outage, a queued read's `EIO` comes later by the time for which the registry still served other reads.

**Regression**, found by the model-run test of this fix. A registry that ignored ranges and dropped each connection before the span made
progress in every attempt, so reads waited over 60 s with a timeout of 5 s. Discarded bytes now count only beyond those of earlier attempts,
and not after a failed fetch. The same reads fail after 7 to 8 s. `TransferTest.ReportsDiscardedBytesAsProgressOnlyOnce` covers the first condition.
