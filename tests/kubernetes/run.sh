#!/usr/bin/env bash
# Runs pods under a real kubelet, in namespaces of their own. Needs root, and micromamba to install
# Kubernetes from conda-forge. The arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")/../.."

kubernetes=$PWD/build/tools/kubernetes
if [[ ${1:-} != --in-namespaces ]]; then
  scripts/install_containerd.sh --with-runc
  if [[ ! -x $kubernetes/bin/helm ]]; then
    micromamba create --yes --quiet --prefix "$kubernetes" --override-channels \
      --channel conda-forge kubernetes-{node,server,client}=1.34 kubernetes-helm etcd
  fi
  exec unshare --net --mount --pid --fork --kill-child --mount-proc \
    tests/kubernetes/run.sh --in-namespaces "$@"
fi
shift

ip link set lo up
# The kubelet refuses a loopback address as its own.
ip address add 192.0.2.1/32 dev lo
# A connection to a Service needs a route before kube-proxy's rules can redirect it.
ip route add 198.51.100.0/24 dev lo src 192.0.2.1
for directory in /run /var/lib /var/log; do mount -t tmpfs tmpfs $directory; done
# The chart's installer writes to these directories, and the machine's own must stay unchanged.
for directory in /etc /opt /usr/local; do
  layers=$(mktemp --directory --tmpdir=/run)
  mkdir "$layers"/{upper,work}
  mount -t overlay -o "lowerdir=$directory,upperdir=$layers/upper,workdir=$layers/work" overlay $directory
done
touch /run/is-kubelet-stage

# The kubelet requires these values. Files hold them, so that the machine's settings stay unchanged.
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
  kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
  file=$(mktemp --tmpdir=/run)
  echo "${setting#*=}" >"$file"
  mount --bind "$file" "/proc/sys/${setting%=*}"
done
# A user namespace can mount /proc only if some mount of it is not partly covered.
mkdir /run/proc
mount -t proc proc /run/proc

export HELM_CACHE_HOME=/run/helm HELM_CONFIG_HOME=/run/helm HELM_DATA_HOME=/run/helm
export PATH=$PWD/build/tools/runc/bin:$PATH:$kubernetes/bin PYTHONPATH=tests/system
/usr/bin/python3 -m pytest tests/kubernetes "$@"
