# A start on an overloaded link had no timeout

**Found by** the model-run benchmarks over TCP. **It is fixed only for starts that queue for a layer load.**

**Symptom.** With 50 ms added to each round trip of a TCP node, one cold start of a 4 MiB image took 37 s, and 8 at once took 49 s.
Of 24 at once, 3 had not ended after 100 s. None failed. All figures here are single runs.

**Cause.** A pull waited without a timeout for one of its node's load permits, so that queue grew for as long as starts arrived faster
than the link carried their layers. The queue of starts in `replay` is that tool's own, and counts as latency by design.

**Fix.** After each unsuccessful wait for a permit, the pull times up to three round trips. If none has taken under 25 ms for 10 s, it
fails with `unavailable` and "the node is overloaded". A pull that has had a permit or has completed a layer is exempt, as are the loads
for the reads of running containers, and pools that are not reached over TCP.

| Load on one node | Result |
|---|---|
| 24 cold starts, 50 ms added | 13 refused after 17 to 18 s; 11 succeeded after 56 to 60 s |
| 30 pulls of 64 MiB, link limited to 120 MB/s | None refused; 28 s |
| 150 pulls of 8 MiB, the whole rack on one core | None refused; 82 s |
| 600 pulls of 280 KiB, the whole rack on two cores | None refused; 50 s |

**Cost.** On a link of 25 ms or more, queued pulls that used to succeed late now fail and must be repeated. A waiter makes one more
round trip for each poll, or three on a congested link.

**Still open.** Starts of images that the pool holds need no permit, and slow each other down without a limit. With 50 ms added, one
that read 2 MiB took 16 s, and 96 at once took 75 s, of which about 22 s were in the pull. A timeout after the pull would fail a running
container's reads, and a limit on concurrent pulls would not limit the number of reading containers. The start benchmark's load is of
this kind. A client that the node's control socket does not admit also retries without a timeout. Calls that block for over 20 s at
1,000 nodes were not run again.

**Tests.** `tests/system/test_overload.py`. `test_starts_on_a_congested_link_end_or_are_refused` is still expected to fail: its four
starts all get permits and make progress, and a timeout of 20 s would also refuse a single start.
