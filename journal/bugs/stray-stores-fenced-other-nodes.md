# Stray stores into another node's request ring fenced that node

F6. **Found by** the model-run review of the fault box.

**Symptom.** On a DAX device with 2 MiB pages, about 27 nodes can store into each other's request areas. On `file`, a revoked node can store into its
successor's until it notices its revocation. One such store into an unanswered request detached the ring's owner.

**Cause.** The executor ignores a request whose checksum is wrong. The owner found the damage after 10 ms, took it for its own, and had no other copy of the request.

**Fix.** The owner builds each request line in private memory, and keeps the address of its payload. While a response is late, it stores its unanswered
requests again. The executor reads each sequence number once, so a repetition takes no second effect. The owner does not compare the ring first, because its
cache may hide another host's store. Only damage to the private copy still detaches it.

**Test.** `WritableMappingsTest.StrayStoresNeitherForgeNorRepeatNorChangeNorLoseARequest`. It replaces a test with the same stray stores that ended each trial with
the port's detachment. It keeps that test's checks, and now requires every request to take effect.

**Cost.** A damaged request is late by 10 to 50 ms for each hit. A node is no longer fenced for stray stores into its own ring. Each link has 12 KiB more private memory.

## Open

Stores that never stop can damage every repetition for a whole lease. In one run on each of `file` and `native`, a thread overwrote all writable areas in a loop. With a pause of 1 ms
between passes, the port was detached after 33 and 4 requests before the fix. After it, the port completed 2,067 and 1,496 requests in 5 s, the slowest in 17 and 66 ms. Without a pause,
it still reached its timeout.
`WritableMappingsTest.NoOtherIncarnationCanStoreIntoARequestArea` is the expected failure.

| Option | Why not |
|---|---|
| A 2 MiB page for each request area | It takes 2 GiB at 1,000 nodes, and moves the address space of every stored native pool |
| A request area for each incarnation | The number of paused predecessors has no bound |
| On `file`, refuse the successor while its predecessor has the mapping | A paused process would keep its id, although it is fenced |
