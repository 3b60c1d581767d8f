# A join spent its first lease on clearing the cache

**Found by** repeating the undiagnosed run of [native-back-end.md](../decisions/native-back-end.md):
`rackpool torture --transport native --nodes 32 --duration 30s` on 2 cores.

**Symptom.** Five runs with `CAP_SYS_NICE` passed. Without it, seeds 2, 4, 6 and 8 fenced 10 healthy incarnations. Each was
fenced within 60 ms after its join or before it, and each was one of the 8 nodes with a cache of 256 MiB.

**Cause.** The lease runs from the attach, and nothing renews it until the agent starts. In between, the join cleared the stamp
table, which is a sixteenth of `cache_bytes`, and on `file` and `tcp` also the larger table of cache tags. That is 4,096 or 9,216
page faults, on a thread that gets a small share of a core.

**Fix.** Both tables are allocated before the attach. A failed attach keeps them for the next attempt.

**Test.** `PageFaultTest.FaultsBeforeTheFirstRenewalDoNotGrowWithTheCache`. The four seeds then passed, in one run each.

**Cost.** A node that cannot rejoin holds the tables meanwhile.
