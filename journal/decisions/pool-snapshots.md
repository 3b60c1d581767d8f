# Keeping a pool in memory across a reboot and a logout

## Problem

With the packaged settings the pool is on tmpfs, so a clean reboot lost every value. A user's pool in `/dev/shm` was moved to
the disk by `down --keep-pool`, but not if an application mapped it, or if logind ended the rack with SIGTERM.

## Options

All were judged on paper.

| Option | Verdict |
|---|---|
| A default `pool.file` on a disk | Rejected. It gives up huge pages, makes the executor wait for the disk, and writes every cached image page back. Installed settings files would not get it |
| Move the pool at each stop, as before | Rejected. Nodes that still map the file see it replaced, so the pool process could not be restarted under them |
| A unit that saves the pool at shutdown | Rejected. It does not cover a logout, and races with applications as `rackpool-sync.service` did |
| The executor copies the pool after each clean end of its session | **Built** |

The copy leaves the pool where it is, and holds no lock on it. A session that begins meanwhile ends the copy, and deletes a
finished one. So a restart of the only node waits for no disk, and a snapshot exists only while it equals the pool. A start
loads it if the pool is gone. That deleted the moves, their crash records and root's switching of user ids.

A first design kept the snapshot while the rack ran, as a fallback after a power failure. But the next start would then have to
serve old values silently, or refuse to start until an operator ran `restore`. It starts empty with a warning, as before.

A model-run test then found that an `export` from a stopped rack with a full disk deleted the only snapshot, and could not write the
next. So from `down --keep-pool` until the next start, a session leaves the old snapshot, and the generation record makes it stale.

That left two losses. After the last `leave` nothing retained the snapshot, so a command now retains it while it joins. Retaining it
from `leave` on was rejected: a restarted node would run beside a stale snapshot. And the executor saves after its last node has
exited, so an offline `import` exited with 0 although the save failed. Commands that write now wait for the save, as `leave` does.

A user's pool whose executor was killed is still lost at logout. logind's `RemoveIPC` descends into every directory of `/dev/shm`,
`/run/user/UID` is unmounted, and `/tmp` is not in memory on every system, so no other location is safe. System V
segments are removed too, and a process that holds the memory can be killed like the executor.

A snapshot that meets a full disk is lost at a reboot. Reserving its space at the start would prevent that, but would refuse every
pool that is larger than its disk, which a 4 TB pool usually is; whoever has that space can use a `pool.file`. Both cases are
therefore limits of a pool in memory. The next start reports them, which `test_missing_pool.py` checks.

## Cost

A stop writes the pool's non-zero parts to the rack directory. The pool process of a `tcp` or `native` rack does that before it
exits, so its restart with SIGTERM takes that much longer. A `pool.file` on tmpfs has no snapshot.
