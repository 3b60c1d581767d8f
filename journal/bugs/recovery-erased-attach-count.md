# The repair of a lost port word repeated incarnations

**Found by** the test of clients' histories, a model-run test.

**Symptom.** On `tcp`, a node id with over 65,536 attaches lost its port word. After the repair, versions repeated, and a stale conditional
put overwrote a saved value.

**Cause.** The repair continues from the attach count in the recovery word. A surviving node took the zero port word for an unused port with
unknown pending work, and overwrote that count with 0.

**Fix.** `RecoveryState` derives a zero port word's last incarnation from the recovery word, so it never lowers the count.

**Test.** `ControlWordTest.RecoveryKeepsAttachCountOfLostPortWord`.

**Cost.** None.
