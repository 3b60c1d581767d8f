# Another tenant's erases starved a snapshot of release 0.3.0

**Found by** the review of the gateway's fixes, a model-run test. [Reservations by tenant](snapshot-delayed-other-tenants.md) caused it, after 0.3.0.

**Symptom.** During a rolling upgrade, an `MGET` of 5,000 keys on a node of 0.3.0 had no reply after 15 s, while another tenant erased keys on an upgraded node.

**Cause.** A reader of 0.3.0 needs the erases of all tenants to wait. Upgraded writers applied its reservation only to the tenants that it named.

**Fix.** A reservation of all erases applies to every tenant unless the filter's words match its summary. Release 0.3.0 stores no words. The end of
such a reservation invalidates its words, since the same command on a node of 0.3.0 has the same summary.

**Cost.** During such a reservation, each thread that erases another tenant's keys takes one more round trip. If the words were changed by a race or
just invalidated, it waits for the reservation.

**Test.** `KeyReservationTest.SummaryWithoutWordsDelaysErasesOfAllTenants`.
