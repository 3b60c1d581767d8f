# Layers in a mount namespace of their own

## Problem

With 12, 250 and 2,000 mounted images of 8 layers, a warm start took 107, 206 and 927 ms: about 45 us for
each mount of the host. `rackpool run` copied the host's mount table, runc copied it again and parsed it
several times, and 200 running commands held 394,600 mounts. A node's first mount through containerd also
read the mount table of every process, to kill the containers of an earlier mount that had never existed.

## Where the layers are

They are in a namespace that nobody copies. The node process and the keeper each hold a descriptor of it,
together with `/dev/fuse`. The last holder of the namespace is thus the last holder of the device, so the
unmounts that follow never wait for a server that cannot come.

| Rejected | Why |
|---|---|
| Unbindable or private mounts | A new namespace copies them too. `copy_tree` skips only the mounts of namespace files |
| Keeping the namespace with a bind mount of its file | It needs a parent mount that is not shared, and the kernel refuses it unless the namespaces' ids are in a certain order |

## `rackpool run`

A copy of the host's table made in advance would lack a volume or a runc that was mounted later, and would
keep unmounted file systems busy. So each run copies a namespace of one tmpfs, and attaches clones of
what it needs: the caller's mounts along the paths of runc, its libraries, the bundle and the volumes, and
its own layers. For 17 layers that takes 1.5 to 2 ms.

The first version also had `/dev`, `/proc` and `/sys` in that namespace. runc's `pivot_root` detaches only
the clone of the host's root, so they stayed in the container's namespace, where no path reached them. That
was enough to break the isolation: the kernel lets a user namespace mount `proc` or `sysfs` if its mount
namespace has any unmasked mount of it, so a container could get one without runc's read-only paths.

## containerd

Its shim mounts the overlay in the host's namespace, and overlayfs takes no layer from another namespace.

| Option | Verdict |
|---|---|
| The snapshotter mounts the overlay and returns a bind mount | One mount stays for each snapshot, and containerd's mount options, such as the SELinux label, would be lost |
| Detached mounts, named as `/proc/PID/fd/N` | No host mount and no timeout, but it needs Linux 6.15 and one pid namespace, so a second mechanism would remain |
| Copies on the host that expire | Chosen. containerd calls `Mounts` before each mount. The 64 latest stay, and the others for 20 s |

An unmount followed by `rmdir` leaves a moment in which a late overlay takes the empty directory for the
layer. An `rmdir` from another namespace removes both at once, so a late overlay fails instead.

The wrong guess was that containerd always asks again. To unpack a layer itself, it calls `Prepare`,
downloads the layer, and then reads the lower directories without any mount. It skips an absent one, so a
directory without a tar entry would silently get the wrong owner and mode. The layers under such a snapshot
do not expire.

Beyond 64 layers, a shim that took more than 20 s got `ENOENT`. The mount of an overlay changes its work
directory, so the layers of a container's snapshot now stay until that happens, for at most 5 minutes and
1,024 layers. A restart of the node forgets these snapshots, and gives their layers 20 s.

## `rackpool mount`

Its path is still one mount of the host, instead of nine. A link into `/proc/PID/root` would need none,
but `realpath`, `getcwd` and bind mounts fail on such a path. These mounts do not slow `rackpool run`, but
they do slow containerd.

## Results

`bench/starts --scenarios crowded`, one run of 30 starts on each side, on 32 cores with a load average of
25 to 90 from other work. Each ratio is the crowded node's median to the empty node's.

| Path | First start | Second start |
|---|---|---|
| `rackpool run` | 1.20x | 1.10x |
| containerd, before the snapshotter had an index | 4.68x | 3.24x |
| containerd | 1.57x | 1.58x |
| containerd on its own overlayfs snapshotter | 1.42x | 1.56x |

The wrong guess was that mounts were the only cost. Each pull through containerd also scanned all 16,000
snapshot records twice for each layer, and once more to find unused images. The index does not explain the
gain of the second start, so part of that row is the machine's load. What remains is about containerd's
own slowdown: the host had 288 mounts with RackPool, and 222 with overlayfs.

## Alternating with an empty node

The benchmark now gives each node a mount namespace of its own, so that the crowded and the empty node
alternate. They share the kernel's threads and cgroups, so these ratios can be lower than those above. Each
figure is the median over eight rounds of 15 starts, with containerd 1.6 and a load average of 90 to 220.

| Empty, crowded | Pull | Create | Start | First start in all | Second start |
|---|---|---|---|---|---|
| RackPool | 65, 65 ms | 17, 36 ms | 122, 172 ms | 1.34x (1.26 to 1.60) | 1.27x (1.16 to 1.43) |
| overlayfs | 98, 110 ms | 8, 9 ms | 117, 170 ms | 1.32x (1.25 to 1.52) | 1.54x (1.42 to 1.69) |

Only the 19 ms of `CreateContainer` were RackPool's. Before it renames or removes a mount point, the kernel
searches all mounts of the caller's namespace. That was the layer namespace, with 16,000 mounts: 3.3 ms for
each layer, under the mount server's mutex. Both calls now run in the empty namespace. In three rounds of
30 alternating starts:

| Node | Create | First start | Second start |
|---|---|---|---|
| Empty | 27, 27, 31 ms | 332, 404, 410 ms | 259, 307, 298 ms |
| Crowded, before | 45, 54, 60 ms | 1.43x, 1.42x, 1.58x | 1.45x, 1.62x, 1.62x |
| Crowded, after | 25, 27, 28 ms | 1.33x, 1.35x, 1.44x | 1.46x, 1.46x, 1.63x |

The target of 1.2x is missed. Nearly all the rest is in `StartContainer` and the container's exit, which
slow down as much without RackPool. The change does not affect a second start.

## Background work of a crowded node

With 2,000 mounted images of 8 layers, an idle node uses 6% of a core. With one first start a second it
used 21%, 21% and 18%. Of that, 33% encoded every entry of the image list again, and 28% rebuilt and
assigned the protector's layers. The list now keeps its encoded entries, and a node with many chains gives
the protector its changes at most every fifth step. Together they give 11%, 10% and 8%, in alternating
runs of 10 s on a busy machine. Both updates still take time in proportion to the number of images.
