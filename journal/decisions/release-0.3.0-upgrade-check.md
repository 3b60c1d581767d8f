# Upgrades, the package and earlier bugs, checked for 0.3.0

The suite upgrades stored fixtures. This check used each release's own programs, built from its commit, and the Debian packages. It ran
on one virtual machine of 32 cores, at load averages of over 100. It found no lost value, wrong answer or leak.

## A running rack of 1745819, upgraded to 419514f

Each run had private mount, pid and network namespaces, with overlays on the directories that `apt` changes. A user instance of systemd
252 ran the packages' units, so their order at boot and shutdown was not tested. No run had a reboot or several machines.

The old rack held about 17,000 values of three tenants (0 bytes to 1 MiB, after 60,000 puts and erases), a held lock, a `mount` path, a
container of `run`, and a pod of a private image with a changed writable layer. The steps were those of the
[upgrade page](../../docs/upgrade.md), but four runs left their containers running.

| Started by | Back end | Pool | Containers | containerd | Result |
|---|---|---|---|---|---|
| `rackpool.service` | `file` | Memory | Stopped | 1.6 | Passed |
| `rackpool.service` | `file` | Disk | Running | 1.7 | Passed |
| `rackpool.service` | `tcp` | Memory | Stopped | 1.6 | Passed |
| `rackpool.service` | `native` | Memory | Running | 2.1 | Passed |
| The pool's and the node's units | `tcp` | Memory | Stopped | 2.1 | Passed |
| The pool's and the node's units | `tcp` | Disk | Running | 1.7 | Passed |
| The pool's and the node's units | `native` | Memory | Stopped | 1.7 | Passed |
| `rackpool up` | `file` | Memory | Running | 1.6 | Passed |
| `rackpool up` | `native` | Disk | Stopped | 2.1 | Passed |

Afterwards, every value had its bytes and version, erased keys were absent, and `check` passed. The lock's command had ended, and the next
token was higher. The `mount` path, the list of snapshots and the writable layer were unchanged. The private image started for its tenant
without a new pull, and was refused to another. No layer byte was downloaded again.

The page had three gaps, now closed. It did not name `rackpool.service`, dpkg's question about a changed `rackpool.toml`, or that an
earlier node may start no container beside the new programs. The removed `rackpool-sync.service` stays listed as `not-found active`
until it is stopped, which succeeds.

## Pools and exports of every release, opened by fa05994

Each release wrote the same kind of values on each of its back ends. The pool was in memory or on a disk and stopped by the new `down
--keep-pool`, or on a disk and stopped by the release's own `down`.

| Release | Pools with every value and version, and a higher token | Exports imported with every value |
|---|---|---|
| 6974bd1 (`file`, `tcp`) | 6 of 6 | It has no `export` |
| 6075d56 | 9 of 9 | 9 of 9 |
| 6d37236 | 9 of 9 | 9 of 9 |
| 1745819 | 9 of 9 | 9 of 9 |

## The package and the library, at fa05994

With the checkout hidden, the installed programs started a 100 MB image on four nodes at once: on `file`, `tcp`, `native` and four
devices. Each rack downloaded it once, and every container read the right bytes. The library page's example ran on each rack, built with
pkg-config, with `find_package`, and with `FetchContent` from a local git URL. The SONAME is `librackpool.so.0.3`, and the ABI record of
0.2 is unchanged.

## The kubelet stage, at 419514f

23 of 23 passed in its only run, which took 808 s.

## The reproductions of earlier bugs

Earlier testing left 133 scripts, each of which showed one bug. Unchanged, 96 passed on 419514f. Thirty more needed earlier releases'
programs or a new setup: a table for the loopback registry, `rackpool format`, a pod in the namespace that pulled its image, the positions
of pool format 4, SQLite's log in place of record files, or an application's new id. Two of those changed further:

- A pool of 4 TiB can no longer be sparse. The check of rejoins beside idle sessions uses 1 GiB in 32 GiB of address space, the same ratio.
- `containerd-config` now refuses credentials that the node would ignore. The check accepts that, and then requires a pull with `auth_file`.

All 126 then passed in one run of fa05994. The other seven:

| Check | Status |
|---|---|
| An open section over TCP is fenced within 1 s | Known issue F2 |
| A runtime with its own snapshotter starts pods | I2 |
| `statx` answers as on overlayfs | I3 |
| An eStargz image starts before its layer has loaded | I15, which was not listed before |
| A running node of 6075d56 starts containers beside the new programs | It does not. The upgrade page stops containers first, and now says so |
| Descendants of `lock --no-trace` end with the lock | The option is removed |
| A stalled recovery restores no old slot | The setup needs a writable mapping of the pool, which nodes no longer have |
