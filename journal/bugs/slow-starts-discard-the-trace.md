# Three slow starts discarded an image's trace (J32)

**Found by** reading the rule that remained after [the fix for early stores](../decisions/where-the-time-goes.md#slow-starts-discard-the-trace).

**Cause.** A start withholds a sample of the trace, and is judged by how much of it it misses. A recording lasts ten minutes, but it
ignored a container's misses after 60 s. So a container that was slow, or that waited for something first, seemed not to use its sample.
Three of them in a row discarded the trace.

**Fix.** Later misses are kept apart until the recording ends. They count as uses of the sample, and add nothing to the trace.

**Cost.** Up to 1.4 MB for a recording. A range stays in the trace while starts read it within ten minutes.

**Test.** `ReadTraceTest.SlowStartsThatReadTheirSamplesLateKeepTheTrace`. In one run on a real rack, three containers waited 62 s and then
read their 128 MiB. The trace was empty afterwards without the fix, and had 130 MiB with it.
