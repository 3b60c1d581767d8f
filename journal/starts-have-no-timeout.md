# A start on an overloaded link has no timeout

**Found by** the model-run benchmarks over TCP. **This is open.**

**Symptom.** With 50 ms added to each round trip of a TCP node, one cold start of a 4 MiB image took 37 s, and 8 at once took 49 s.
Of 24 at once, 3 had not ended after 100 s. None failed. These are single runs.

**Cause.** A start has no timeout, and a client that the node does not admit retries without one. The queue of starts in `replay` is
that tool's own, and counts as latency by design.

**No fix was built.** A timeout of 20 s would also refuse the single start, which now succeeds. The node would have to refuse only starts that wait
behind others for the link, and it does not measure that. Calls that block for over 20 s at 1,000 nodes were not run again.

**Test.** `test_starts_on_a_congested_link_end_or_are_refused`, which is expected to fail.
