# A key reservation delayed its tenant's unrelated keys

**Found by** the test of the core, a model-run test, as the limit of [an earlier fix](key-reservation-delayed-other-tenants.md). It was F8.

**Symptom.** While a slow node reserved dozens of keys for `put_atomic`, every write of that tenant waited.

**Cause.** 64 keys saturate the 31 bits that the reservation word has for them.

**Fix.** The writer first stores a Bloom filter of 1,984 bits in unused words of the root extension. A commit that matches the word loads
them, once for each reservation. If their check fails, as after a race of two writers, the word alone decides.

**Cost.** Three more round trips for a reservation, and one for each session that it may delay.

**Test.** `KeyReservationTest.ReservationOfManyKeysDelaysNoUnrelatedKey` replaces the expected failure, which built the filter as one word.
