# A snapshot hid a value that was renewed in time and erased later

**Found by** a model-run review of the fixes for expiry, and reproduced in the simulator. No release has it.

**How it showed.** A conditional put checked its key before the expiry, and stalled. A snapshot read the expired version in its valid pass, and stalled too. The put
committed, and a third client changed another key and then erased the first. The snapshot returned the first key as absent beside the other's earlier value.

**Cause.** The snapshot hid an expired value if a later lookup missed its key. That does not show that the version ended by its expiry.

**Fix.** It hides a version only if it has erased that very version itself, and otherwise repeats its pass.

**Cost.** A snapshot also repeats if another call erases an expired value just after its last pass. So
[concurrent snapshots can make each other fail](concurrent-snapshots-of-expiring-keys.md).

**Test:** `ExpiryTest.ASnapshotHidesNoKeyThatIsRenewedAndErasedLater`.
