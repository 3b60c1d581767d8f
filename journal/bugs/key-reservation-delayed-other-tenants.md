# A key reservation delayed other tenants

**Found by** the test of the core, a model-run test.

**Symptom.** Beside a node with round trips of 20 ms that published 64 contended keys atomically, another tenant's writes were blocked for 3.8 of 10 s.

**Cause.** The reservation's Bloom filter has 32 bits, and 64 keys set all of them.

**Fix.** The word has a second filter, of tenants, and a write waits only if both match. Its 14 bits come from the epoch, which now wraps
after 2^18 ticks, so a writer clears an expired word. No released version uses the word.

**Tests.** `test_slow_atomic_publish_does_not_block_another_tenant` and `Starvation.WriterClearsAnExpiredReservation`.

**Limit.** The reserving tenant's own unrelated keys waited until [a later fix](key-reservation-delayed-unrelated-keys.md). One other tenant in 2,002 may wait, and more if one publish has busy keys of
several tenants.

**Cost.** A write hashes its tenant while a reservation is active.
