# Stopping `rackpool-pool.service` while its process is dead saves no snapshot

**Found by** the model-run work on the snapshots of stopped pools, from the code. **The fix is open** (D6), and it has not been reproduced under systemd.

**How it would show.** The pool process of a pool in memory has been killed, and the unit is stopped before its restart 1 s later, as by a shutdown. The pool stays
only in memory, so the reboot loses it. A start that fails does save a snapshot.

**Cause.** Only the pool process saves the snapshot, when it gets the unit's signal. The unit has no `ExecStop` or `ExecStopPost`.

**Fix idea, not tried.** An `ExecStopPost` that saves the pool. It also runs before each automatic restart, which it must not delay by a copy of the pool.

**Test:** none, because it needs systemd. Run `systemctl kill -s KILL rackpool-pool; systemctl stop rackpool-pool`, and look for `nodes/pool.snapshot/pool` in the rack directory.
