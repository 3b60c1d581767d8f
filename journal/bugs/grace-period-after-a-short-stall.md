# A host got no grace period if the rest of a stall returned early

**Found by** a reading of the code, and shown on three QEMU guests by the second test of the operator's tools.

**Symptom.** Most hosts stalled for 2 to 4 s, and one stayed away longer. A host that had kept running powered it off
after 4 s, instead of 10 minutes.

**Cause.** `HostFencer` looked for a stalled majority only at the full timeout, because before that a survivor's late
heartbeat can look like a simultaneous silence.

**Fix.** It looks from half of the timeout on, and counts every host that is not yet silent as a survivor. A shorter stall
is none by any rule of the fencer.

**Test.** `NativeHostsTest.HostGetsTheGracePeriodIfTheOthersOfAStallReturnBeforeTheTimeout`.

**Cost.** A host that really dies during such a stall holds its memory for the grace period, or until `fence --host`.
