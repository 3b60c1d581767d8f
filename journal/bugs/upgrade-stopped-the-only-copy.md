# The upgrade page stopped a device before the second copies were back

**Found by** the model-run test of the operator's tools.

**Symptom.** In a rolling upgrade of four devices with 900 MiB of values, three were stopped while `has_two_copies` was false. Both nodes
were fenced twice, and a shard was unavailable for the snapshot and restart of its only complete copy.

**Cause.** The page said to continue once every node is live, which holds 1 s after a restart. Only `docs/devices.md` named the wait.

**Fix.** The page also waits for `pool.is_redundant`. With that wait, the same script fences no node.

**Test.** `test_rolling_upgrade_waits_for_redundancy` in `test_manual.py`.
