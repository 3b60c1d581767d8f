# `DEL` replied `TRYAGAIN` after it had erased keys

**Found by** the test of the gateway, a model-run test.

**Symptom.** A fence during a `DEL` of 60,000 keys gave `TRYAGAIN`, which promises no effect, with 124 keys erased.

**Cause.** The error of the first key that failed became the command's error.

**Fix.** Once a key is erased, every error but `CORRUPT` becomes `UNKNOWN`. An invalid key, which also stopped the command midway, is now
refused before the first erase. The keys are erased in batches of 256, so 65,535 no longer take several round trips each.

**Cost.** The keys are sorted, to remove duplicates.

**Tests.** `InterleavingTest.FencedDelThatHasErasedKeysDoesNotInviteARetry`, `test_del_with_an_invalid_key_erases_nothing`.
