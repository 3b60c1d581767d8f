# An application that saw `nodes/` without `pool.snapshot` was accepted, and its writes were not saved

**Found by** the test of the fixes for stops and devices' health, which a model ran.

**Trigger.** A container gets `pool`, `pool-memory` and `nodes/0` of a stopped root rack, at another path. The manual asks for the whole directory, but promises a refusal otherwise (docs/upgrade.md).

**Effect.** `join`, `put` and `leave` succeed. No snapshot is written, and the old one stays. After a reboot, `up` refuses it as stale, and it lacks the write. By reading, with the container's own
generation records it would be served instead. Shown twice; without `nodes/0` the application is refused.

**Cause.** `open_snapshot_directory` takes a missing `pool.snapshot` below an existing `nodes` for the work of `rackpool down`. This was a regression of f71f24d4.

**Fix.** `down` removes the link `pool-memory/pool.snapshot` before the directory, and that link without its directory is an error.
A pool in `/dev/shm` keeps the earlier check.

**0.3.0** passes this test, because it follows the absolute link. It loses the write where that path is hidden.

**Cost.** None.

**Test.** `test_saved_write_survives_a_reboot` in `test_partial_rack_volume.py`.
