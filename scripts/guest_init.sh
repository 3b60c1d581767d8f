#!/bin/busybox sh
# shellcheck shell=dash
# The first process of a guest of scripts/guests.py. It puts a writable layer in memory over the
# host's read-only root, and runs the QEMU guest agent there.
set -e
/bin/busybox mkdir -p /proc /host /layer /new
/bin/busybox mount -t proc proc /proc
for module in /modules/*.ko; do insmod "$module"; done
ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0

mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
mount -t tmpfs layer /layer
mkdir /layer/upper /layer/work
mount -t overlay -o lowerdir=/host,upperdir=/layer/upper,workdir=/layer/work root /new
mkdir -p /new/shared
mount -t 9p -o trans=virtio,msize=512000 shared /new/shared
mount -t proc proc /new/proc
mount -t sysfs sysfs /new/sys
mount -t cgroup2 cgroup2 /new/sys/fs/cgroup
mount -t devtmpfs dev /new/dev
mkdir -p /new/dev/shm /new/dev/pts
ln -s /proc/self/fd/1 /new/dev/stdout
mount -t tmpfs shm /new/dev/shm
mount -t devpts pts /new/dev/pts
mount -t tmpfs run /new/run
cp /bin/qemu-ga /bin/busybox /new/run/

# If one core runs code that another is patching, QEMU 7.2 can keep a stale translation, and the
# guest panics with int3. Linux patches its code while it boots, for its first TCP connection, for
# its first container and after its last one. So the other cores start only after a connection, and
# beside a container that never ends.
cat >/new/run/start_cores.sh <<'END'
[ -e /sys/devices/system/cpu/cpu1 ] || exit 0
mkdir -p /run/idle/rootfs
cd /run/idle
/run/busybox nc -l -p 9 -e true &
until /run/busybox nc 127.0.0.1 9 </dev/null; do sleep 0.1; done
mount --bind / rootfs
runc spec
sed -i 's/"terminal": true/"terminal": false/; s/"sh"/"sleep", "infinity"/' config.json
runc run --detach idle
echo 1 | tee /sys/devices/system/cpu/cpu[1-9]*/online >/dev/null
END
exec switch_root /new /bin/sh -c \
  'sh -e /run/start_cores.sh && /run/qemu-ga --statedir /run --path /dev/vport*p1; exit'
