#!/usr/bin/env bash
# Installs RackPool on a Kubernetes node, or returns the node to overlayfs. The chart's pods run it
# in the host's mount and pid namespaces. Either command can be repeated after any interruption.
#
# The node process is a service of the host, because it serves the image of every pod.
#
# /opt/rackpool/versions/ID   the programs of one image, with their libraries
#               releases/ID   settings, credentials and a link to the programs
#               current       the release that the units run
#               state/        the last release that was healthy, and the files that were applied
set -euo pipefail
shopt -s nullglob

root=/opt/rackpool
bundle=$(dirname "$(dirname "$(readlink -f "$0")")")
units=/etc/systemd/system
switch_unit=$units/rackpool-switch.service
containerd_config=/etc/containerd/config.toml
kubelet_unit_drop_in=$units/kubelet.service.d/zz-rackpool.conf
export RACKPOOL_RACK=/var/lib/rackpool KUBECONFIG=$root/kubeconfig HOME=$root

exit_with_error() {
  echo "rackpool-host: $*" >&2
  exit 1
}

# Replaces the file $1 with standard input, durably.
write_file() {
  mkdir -p "$(dirname "$1")"
  cat >"$1.new"
  sync "$1.new"
  mv "$1.new" "$1"
  sync "$(dirname "$1")"
}

# Makes $2 a symbolic link to $1, atomically.
write_link() {
  ln -sfnT "$1" "$2.new"
  mv -T "$2.new" "$2"
  sync "$(dirname "$2")"
}

# Runs the command in the other arguments until it succeeds, for at most $1 seconds.
wait_until() {
  local deadline_s=$((SECONDS + $1))
  until "${@:2}" &>/dev/null; do
    ((SECONDS < deadline_s)) || return 1
    sleep 0.5
  done
}

get_main_pid() { systemctl show --property=MainPID --value "$1"; }

# Prints the value of the running kubelet's flag $1, or nothing.
get_kubelet_flag() {
  tr '\0' '\n' <"/proc/$(get_main_pid kubelet)/cmdline" | awk -v flag="$1" '
    previous == flag { value = $0 }
    index($0, flag "=") == 1 { value = substr($0, length(flag) + 2) }
    { previous = $0 }
    END { print value }'
}

run_ctr() { ctr --namespace k8s.io "$@"; }

check_host() {
  hash systemctl || exit_with_error "the host has no systemd"
  for unit in containerd kubelet; do
    wait_until 30 systemctl is-active "$unit" || exit_with_error "$unit.service is not running"
  done
  PATH+=:$(dirname "$(readlink "/proc/$(get_main_pid containerd)/exe")")
  hash curl kubectl ctr "$@" || exit_with_error "the host needs the programs curl kubectl ctr $*"
  [[ -S /run/containerd/containerd.sock ]] ||
    exit_with_error "containerd does not listen on /run/containerd/containerd.sock"
  [[ ! -e /lib/systemd/system/rackpool-node.service ]] ||
    exit_with_error "the host has RackPool's Debian package, whose node uses $RACKPOOL_RACK too"
}

# The kubelet renews this pod's token, even while no container can start.
write_kubeconfig() {
  local directory
  directory=$(get_kubelet_flag --root-dir)
  directory=${directory:-/var/lib/kubelet}/pods/$POD_UID/volumes/kubernetes.io~projected/token
  write_file "$KUBECONFIG" <<EOF
apiVersion: v1
kind: Config
current-context: rackpool
clusters: [{name: rackpool, cluster: {server: "$API_SERVER", certificate-authority: "$directory/ca.crt"}}]
users: [{name: rackpool, user: {tokenFile: "$directory/token"}}]
contexts: [{name: rackpool, context: {cluster: rackpool, user: rackpool}}]
EOF
}

# Running containers keep their mounts, which the mount keeper holds across the restart.
start_release() {
  write_link "$1" $root/current
  sed -e "s|/usr/bin/|$root/current/bin/|; s|/etc/rackpool/|$root/current/|; /^Documentation=/d" \
    -e "/^\[Service\]/a EnvironmentFile=$root/current/environment" \
    "$1/bin/../share/rackpool-node.service" | write_file $units/rackpool-node.service
  systemctl daemon-reload
  systemctl enable --quiet rackpool-node
  systemctl restart rackpool-node
}

is_node_healthy() {
  [[ $(curl --silent --noproxy '*' --max-time 2 "$HEALTH_URL") == ok* ]]
}

# A node that does not run would also keep the next installer from starting, so a release that does
# not join the pool is replaced by the previous one. A unit runs this, so that neither the deletion
# of the pod nor a reboot prevents the rollback.
# shellcheck disable=SC2153 # The unit sets RELEASE.
switch_host() {
  if start_release "$RELEASE" && wait_until "$START_TIMEOUT_S" is_node_healthy; then
    write_link "$RELEASE" $root/state/release
  elif [[ -e $root/state/release ]]; then
    start_release "$(readlink $root/state/release)"
    write_file $root/state/failed-pod <<<"$POD_UID"
  else
    systemctl disable --now --quiet rackpool-node
  fi
  systemctl disable --quiet rackpool-switch
  rm $switch_unit
}

install_node() {
  local release
  ln -sfnT "$bundle/bin" $root/staged/bin
  release=$root/releases/$({
    echo "$bundle"
    find $root/staged -type f -exec sha256sum {} + | sort
  } | sha256sum | cut -c -16)
  mkdir -p $root/releases $root/state
  [[ -d $RACKPOOL_RACK ]] || mkdir -m 700 $RACKPOOL_RACK
  find $root/staged -type f -exec chmod 600 {} + -exec sync {} +
  if [[ -d $release ]]; then rm -r $root/staged; else mv $root/staged "$release"; fi
  if [[ $root/state/release -ef $release && $root/current -ef $release && ! -e $switch_unit ]]; then
    systemctl start rackpool-node
    return
  fi

  # Each attempt interrupts a working node, so the container's restarts make none.
  if ! cmp --silent - $root/state/failed-pod <<<"$POD_UID"; then
    write_file $switch_unit <<EOF
[Service]
Type=oneshot
Environment=RELEASE=$release POD_UID=$POD_UID START_TIMEOUT_S=$START_TIMEOUT_S HEALTH_URL=$HEALTH_URL PATH=$PATH
ExecStart=$bundle/bin/rackpool-host switch

[Install]
WantedBy=multi-user.target
EOF
    systemctl daemon-reload
    systemctl enable --quiet rackpool-switch
    systemctl restart rackpool-switch
  fi
  [[ ! $root/state/release -ef $release ]] || return 0
  journalctl --unit rackpool-node --lines 20 --no-pager || true
  exit_with_error "the node did not join the pool within $START_TIMEOUT_S s, so it was rolled back"
}

install_taint_service() {
  write_file $units/rackpool-node-taint.service <<EOF
[Unit]
Description=Kubernetes taint for an unhealthy RackPool node
StartLimitIntervalSec=0

[Service]
Type=exec
Environment=KUBECONFIG=$KUBECONFIG HOME=$root NODE_NAME=$NODE_NAME HEALTH_URL=$HEALTH_URL PATH=$PATH
ExecStart=$root/current/bin/rackpool-node-taint
Restart=always
RestartSec=5

[Install]
WantedBy=multi-user.target
EOF
  systemctl daemon-reload
  systemctl enable --quiet rackpool-node-taint
  systemctl restart rackpool-node-taint
}

restart_containerd() { systemctl restart containerd && wait_until 60 run_ctr version; }

configure_containerd() {
  local previous merged
  [[ -e $containerd_config ]] || write_file $containerd_config </dev/null
  previous=$(<$containerd_config)
  merged=$("$bundle/bin/rackpool" containerd-config --merge $containerd_config \
    --containerd-version "$("/proc/$(get_main_pid containerd)/exe" --version)")
  [[ $merged != "$previous" ]] || ! cmp --silent $containerd_config $root/state/containerd.toml ||
    return 0
  # The file can hold registry credentials.
  [[ -e $containerd_config.overlayfs ]] || cp -p $containerd_config $containerd_config.overlayfs
  (umask 77 && write_file $containerd_config <<<"$merged")
  if ! restart_containerd; then
    (umask 77 && write_file $containerd_config <<<"$previous")
    restart_containerd
    exit_with_error "containerd did not start with the merged configuration, so it was rolled back"
  fi
  cp -p $containerd_config $root/state/containerd.toml
}

# A drop-in directory survives `kubeadm upgrade`, which rewrites the kubelet's main file.
configure_kubelet() {
  local directory command config
  directory=$(get_kubelet_flag --config-dir)
  config=$("$bundle/bin/rackpool" containerd-config --kubelet)
  [[ -z $directory || ! -L $root/state/kubelet.conf ]] ||
    ! cmp --silent - "$directory/rackpool.conf" <<<"$config" || return 0
  write_link "${directory:-/etc/kubernetes/kubelet.conf.d}/rackpool.conf" $root/state/kubelet.path
  write_file "$(readlink $root/state/kubelet.path)" <<<"$config"
  if [[ -z $directory ]]; then
    rm -f $kubelet_unit_drop_in
    systemctl daemon-reload
    command=$(systemctl cat kubelet | sed ':join; /\\$/ { N; s/\\\n/ /; b join }' |
      grep '^ExecStart=.' | tail -n 1)
    printf '[Service]\nExecStart=\n%s --config-dir=/etc/kubernetes/kubelet.conf.d\n' "$command" |
      write_file $kubelet_unit_drop_in
    systemctl daemon-reload
  fi
  systemctl restart kubelet
  write_link "$(readlink $root/state/kubelet.path)" $root/state/kubelet.conf
}

# An image that overlayfs has unpacked has no authorisation, and may have no blobs. Without it, the
# kubelet pulls it through the proxy at its next start. Running containers keep their snapshots.
# A name that cannot be pulled again stays: a local tag, whose repository has no digest name, and
# any name of an imported image, whose manifest has no source label.
remove_pulled_images() {
  [[ ! -e $root/state/images-removed ]] || return 0
  { run_ctr content list && run_ctr images list; } | awk '
    function get_repository(name) { sub(/(:[^:\/]*)?(@.*)?$/, "", name); return name }
    $1 == "REF" { is_image_list = 1; next }
    !is_image_list { if ($0 !~ /distribution\.source/) is_imported[$1] = 1; next }
    { digests[$1] = $3 }
    $1 ~ /@/ && $1 !~ /^import-/ && !($3 in is_imported) { is_pulled[get_repository($1), $3] = is_pulled[$3] = 1 }
    END {
      for (name in digests) {
        if ((get_repository(name), digests[name]) in is_pulled) print name
        else if (name !~ /^sha256:/) has_local_name[digests[name]] = 1
      }
      for (name in digests)
        if (name ~ /^sha256:/ && digests[name] in is_pulled && !(digests[name] in has_local_name)) print name
    }' | xargs --no-run-if-empty ctr --namespace k8s.io images remove
  write_file $root/state/images-removed </dev/null
}

# containerd unpacks a sandbox image that stays from its blobs, which `discard_unpacked_layers` deletes.
check_sandbox_image() {
  local name
  [[ ! -e $root/state/images-removed ]] || return 0
  name=$("/proc/$(get_main_pid containerd)/exe" --config "$containerd_config" config dump |
    sed -nE "s/^ *sandbox(_image)? = ['\"](.+)['\"]$/\2/p")
  [[ $name == *@* || $(run_ctr images check "name==$name") != *incomplete* ||
    $'\n'$(run_ctr images list --quiet) == *$'\n'"${name%:*}@"* ]] ||
    exit_with_error "the sandbox image $name is a local tag without its layer blobs; configure the name that was pulled"
}

# A mount keeper of an earlier version can still run.
delete_unused_releases() {
  local directory programs
  programs=$(readlink /proc/[0-9]*/exe 2>/dev/null || true)
  for directory in "$root"/releases/* "$root"/versions/*; do
    [[ $directory -ef $root/current || $directory == "$bundle" || $programs == *"$directory/"* ]] ||
      rm -r "$directory"
  done
}

install_host() {
  check_host
  [[ -z $(get_kubelet_flag --image-service-endpoint) ]] ||
    exit_with_error "the kubelet's flag --image-service-endpoint would bypass RackPool; remove it"
  check_sandbox_image
  write_kubeconfig
  install_node
  configure_containerd
  install_taint_service
  configure_kubelet
  remove_pulled_images
  delete_unused_releases
  echo "RackPool is installed"
}

# The job's first container starts `reset_host`, which removes every pod. The kubelet then starts the
# container again, on overlayfs.
uninstall_host() {
  if [[ ! -d $root/state ]]; then
    rm -rf "${root:?}"/* "$root/.kube"
    echo "RackPool is not installed"
    return
  fi
  check_host crictl
  # The taint service keeps its own file, in case the removal is refused.
  KUBECONFIG=$root/uninstall.kubeconfig
  write_kubeconfig
  [[ $(kubectl get node "$NODE_NAME" --output='jsonpath={.spec.unschedulable}') == true ]] ||
    exit_with_error "the node $NODE_NAME is schedulable; drain it first"
  systemctl disable --now --quiet rackpool-node-taint || true
  if [[ $(kubectl get node "$NODE_NAME" --output='jsonpath={.spec.taints}') == *rackpool/unavailable* ]]; then
    kubectl taint node "$NODE_NAME" rackpool/unavailable-
  fi
  systemd-run --collect --unit=rackpool-reset --setenv=PATH="$PATH" "$bundle/bin/rackpool-host" reset
  while systemctl is-active --quiet rackpool-reset; do sleep 1; done
  exit_with_error "the reset failed; see 'journalctl --unit rackpool-reset' on $NODE_NAME"
}

# A kubelet exits if containerd does not listen yet.
start_runtime() {
  systemctl daemon-reload
  restart_containerd || true
  systemctl start kubelet
}

reset_host() {
  trap start_runtime EXIT
  systemctl stop kubelet
  crictl --runtime-endpoint unix:///run/containerd/containerd.sock rmp --all --force
  run_ctr images list --quiet | xargs --no-run-if-empty ctr --namespace k8s.io images remove --sync
  systemctl stop containerd
  [[ ! -e $containerd_config.overlayfs ]] || mv $containerd_config.overlayfs $containerd_config
  rm -f $kubelet_unit_drop_in "$(readlink $root/state/kubelet.path)"
  # It frees the node's id only while the node runs.
  "$bundle/bin/rackpool" down --purge
  systemctl disable --now --quiet rackpool-node || true
  rm -rf $units/rackpool-node.service $units/rackpool-node-taint.service /run/rackpool $root/state
}

case ${1:-} in
  install | switch | uninstall | reset) "$1_host" ;;
  *) exit_with_error "the command is '${1:-}', but must be install or uninstall" ;;
esac
