# A scan missed a key that was renewed as it expired

**Symptom.** An independent history check found, without any fault, that a scan omitted a value as expired although a put that was
conditional on that version succeeded. The key had thus existed throughout. It happened in 47 of 1,746 such replacements, and never with `get`.
Exports and the gateway's `SCAN` use the same code.

**Cause.** A conditional write checks the expiry, and exchanges the slot later. A reader may therefore call a version expired only after it has
erased it. A lookup erased and then read again. A scan erased too, but ignored that its erase could find a newer version.

**Fix.** After the erase, a scan looks up those keys, and visits each that has a value. This costs one batch of lookups for each step with expired values.

| Option | Why not |
|---|---|
| Repeat the step until it has no expired value | The erases of atomic publishes write expired values, so a step of 1,024 objects might never end |
| Visit the expired value | It would be readable late |

**Test.** The simulator's `ExpiryTest.AScanVisitsAKeyThatIsRenewedAsItExpires` pauses the writer across the expiry, and fails on its first seed without the fix.
The earlier simulation of expiry wrote each key once.
