# Stopping `rackpool-pool.service` while its process was dead saved no snapshot

**Found by** the model-run work on the snapshots of stopped pools, from the code.

**How it showed.** The pool process or device has been killed, and the unit is stopped before its restart 1 s later, as by a shutdown. The pool stays
only in memory, so the reboot loses it. A `pool.file` on a disk stays in use, and is refused after the reboot.

**Cause.** Only the pool process saved the snapshot, when it got the unit's signal.

**Fix.** The unit wants `rackpool-pool-snapshot.service`, which runs no process and stops once it is unneeded. Its `ExecStop`, `rackpool save-pool`, ends the
interrupted session and saves the snapshot, unless a pool process runs.

| Option | Why not |
|---|---|
| `ExecStopPost` | It runs after the kill, where it delays the automatic restart by a copy of the pool, and not at a stop during the restart's delay |
| `PartOf=` for the second unit | It also propagates restarts |

**Cost.** A fifth unit. `systemctl stop rackpool-pool` returns before that save ends, but a shutdown and the next start wait for it.

**Tests.** `test_values_of_a_dead_pool_process_survive_the_stop_of_its_unit` runs the unit's command. The units ran once under a user instance of systemd 252: a kill and a
manual restart left the second unit active, and a stop or the manager's exit 0.2 s after a kill saved the snapshot.
