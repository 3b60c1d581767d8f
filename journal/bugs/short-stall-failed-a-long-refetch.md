# A registry's stall of 2 s failed a read during a long refetch

**Found by** the model-run test of registries and mounts.

**Symptom.** A read near the end of a zstd frame, whose download took over `images.retry_timeout`, got `EIO` at the
first stall after that time.

**Cause.** The timeout counted from the read's arrival, including the time during which the registry sent bytes.

**Fix.** A fetch sums its intervals of progress that are at most 1 s long. The longest such sum extends the read's timeout,
at most by the time from its arrival to the latest progress. Counting from the latest progress alone would let a registry
that sends a few bytes for each attempt block a read for ever. The kernel's repeats of a failed read get no extension.

**Test.** `RefetcherTest.ShortStallAfterALongTransferFailsNoRead`.

**Cost.** If a registry fails during a transfer, `EIO` comes later by that transfer's duration.
