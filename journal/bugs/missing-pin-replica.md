# A pin without a replica was never repaired

**Found by** the test of the lost-memory fixes, a model-run test.

**Symptom.** A zero-copy mount survived the upgrade from 0.2.0. After the device lost the page of the pin planes, it read another tenant's values.

**Cause.** Only pinning wrote the [replica](lost-pin-page.md). A pin of 0.2.0 never got one, and a lost replica stayed lost.

**Fix.** When a node starts, and then each second in which it is not pinning, `repair_pins` rewrites its host word and both replicas of the pins
of its mapped segments. It skips a segment that neither replica pins, which may have been reused.

**Tests.** `UnpaddedPinTest.RetainedPinWithoutAReplicaSurvivesALostPage`, `PinTest.RepairRestoresEitherReplicaButNoReleasedPin`.

**Cost.** About three word loads per mapped segment and second. It writes only if a word is missing.

**Limit.** The loss of a pin's only replica before the repair, for example while its node is down, is not detected.
