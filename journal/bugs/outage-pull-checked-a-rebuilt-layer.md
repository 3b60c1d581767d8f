# During an outage, a start with a rebuilt layer waited for every retry

**Found by** the model-run test of clients.

**How it showed.** Once another repository had supplied a rebuilt layer, a start beside a silent registry took 6 requests and 35 times `stall_timeout`.

**Cause.** `find_absent_layers` looked for the rebuilt table only after the access check for the other repository.

**Fix.** The order is now proofs, rebuilt tables, and access checks. The script takes 1 request and 1.4 s.

**Test:** `RebuiltLayerTest.OutagePullChecksNoAccessToAnotherSourceOfTheLayer`.
