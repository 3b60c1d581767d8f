# The systemd units

The units had only been checked with `systemd-analyze verify`. To run them, the Debian package was
installed in a new Debian 12 root, and systemd 252 was started on it as pid 1 of private pid, mount,
network and cgroup namespaces. SIGKILL to that pid 1 stood in for a power loss; the boot id does not
change, so this does not test the refusal of a pool file that was in use during a reboot.

## What worked as written

- `rackpool.service`: start, restart and stop, after which no process, mount or file remained.
- The node unit before the pool unit, and SIGKILL or a restart of either: the saved value was there.
- A container that was running during `systemctl restart rackpool-node` then read a 30 MiB file with
  the right digest. `KillMode=process` kept the mount keeper alive, also through `ExecStartPre`.
- After a power loss, both arrangements came up unaided and ran a container.
- containerd shared the node's mount namespace, and ran a container on the node's snapshotter. That
  pull used `ctr`, so its layers were local ones.

## What did not

| Observation | Cause | Change |
|---|---|---|
| Twelve seconds after `rackpool fault restart`, the node unit was `failed` and stayed so | The new daemon ran outside the unit and held the lock, so each start failed. With `RestartSec=1`, the fifth failure reached systemd's default limit of 5 starts in 10 s. Any cause that lasts 5 s would do the same | `StartLimitIntervalSec=0`. The unit now takes the node back when the other daemon ends |
| `rackpool leave` lasted one second | `Restart=always` | `Restart=on-failure`, since a leave exits with 0 |

`rackpool.service` is a oneshot around `up`, so it does not restart a node that dies. One unit per node
would, but needs the node count in the unit's name. The manual states the limit instead.

## Restarts that destroyed data

`rackpool.service` stopped with `down`, which deletes a pool in memory, so every upgrade lost all values. A default
`pool.file` would have put the pool on a disk or lost its huge pages. The unit uses `down --keep-pool` instead, and `up`
takes the kept pool over. The package reloads systemd, because the old unit would otherwise still run the stop.

`Restart=always` made a pool process format a device that had lost its memory, while containers on other hosts still
mapped it. A `--format` flag would be safest, but breaks the documented first start. A rack directory that has used the
device now never formats it, until `down`. The first version compared the paths with `std::filesystem::equivalent`, which
reports an error for two devices; only the test in guests showed that.
