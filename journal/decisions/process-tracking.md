# Finding, stopping and cleaning up a rack's processes

## Problem

`up` exits and leaves up to 1,000 daemons behind. Later commands must signal exactly those, after
any crash, on a machine whose 32,768 pids wrap around within minutes under load. `down` must then
delete a directory that may contain mounts and a user's files.

## Options

| Option | Verdict |
|---|---|
| Pid files | Not built. A stale file names an innocent process, and there is a window between the fork and the write |
| Pid and start time from `/proc` | Not built. It closes the first hole but not the second, and needs the boot id too |
| A supervisor process | Not built. It is one more process that can be killed, after which the same problem returns |
| A cgroup per rack | Not built. It needs root and a writable cgroup file system |
| A POSIX record lock that the process holds | Chosen |

`F_GETLK` returns the pid of the lock's holder, so no pid is stored at all. The sequence is query,
`pidfd_open`, query again, `pidfd_send_signal`. `flock` and open-file-description locks would not
do: they report no pid, and children inherit them.

The lock is taken between `fork` and `exec`, not by the daemon. The daemon needs about 20 ms to
load its libraries, and a `down` that follows a killed `up` would miss it in that time. The child
also inherits the launcher's `flock` on the rack directory until its `exec`, so `down` cannot even
begin before each forked child holds its own lock. One test kills `up` at six points; another
forces a pid reuse in a pid namespace.

## What went wrong

- **Removal through a mount.** The first `down` detached mounts immediately before its own
  recursive removal, but after the container cleanup, which also deletes. A test that bind-mounts a
  user's directory into the rack hung for 20 s in that cleanup. The data survived only because its
  entry was a file. Mounts are now detached before anything is deleted.
- **Zombies.** I assumed that init reaps at once, and waited 200 ms for it after each kill. On the
  test machine init reaps every 2 s (four trials: 1.7 to 1.9 s), so the wait cost 200 ms on every
  `fault kill` and `fault restart` and achieved nothing. Now only `down` waits, for up to 3 s,
  because it alone promises that no process remains.
- **A dead rack looked live.** A node's state comes from its port, which another node revokes. With
  every node killed, `status` showed `live` indefinitely. It now waits for one tick of the epoch,
  and reports expired leases if none comes within `lease_duration`, or at once if every live node
  is a local process that is gone.
- **"Leave nothing behind" against "lose nothing".** containerd's snapshots hold containers'
  writable layers and outlive the pool. `down` keeps them if there are any, and says so.

Only names on a fixed list are deleted, and directories only with `rmdir`. Links in the rack
directory are recognised by their targets, so a user's file named `pool` is neither used nor removed.

## Measurements

1,000 nodes and an 8 GiB pool on 32 shared cores, one run each:

| Daemon | Load average | `up` | `down` | Private memory | Threads | Idle cores |
|---|---|---|---|---|---|---|
| Mapped file, before the snapshotter (54 shared libraries) | 44 | 2.7 s | 1.3 s | 2.1 MiB | 8 | 1.70 |
| Mapped file, with gRPC (101 shared libraries) | 34 | 3.6 s | 1.9 s | 2.9 MiB | 9 | 1.82 |
| TCP, with gRPC | 726 | 5.1 s | 3.8 s | 3.0 MiB | 9 | 7.69, without the pool process |

The lease agents account for 94% or more of the idle time, and the metrics servers for 0.02 cores. I
expected to have to load gRPC with `dlopen` on first use. Loading all libraries takes 22 ms of CPU
per daemon, which is under 1 s of the 10 s budget on 32 cores, so it stays linked. On 2 cores the
same cost would be 11 s.
