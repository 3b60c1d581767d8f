#!/usr/bin/env bash
# Keeps a NoSchedule taint on this Kubernetes node while its RackPool node is unhealthy. A node
# that only lacks the pool still starts pods, so it reports "degraded" with status 200 and gets no
# taint. An outage of the pool would otherwise taint every node.
#
# It runs on the host, because a pod's own image would be served by the node that it watches.
# KUBECONFIG must name a user of node-taint-rbac.yml. kubernetes.md has the setup.
set -uo pipefail

node_name=${NODE_NAME:-${HOSTNAME,,}}
health_url=${HEALTH_URL:-http://127.0.0.1:9470/healthz}
taint_key=rackpool/unavailable
# A restart or a rejoin of the node takes less than these checks, and sets no taint.
max_failure_count=3
check_interval_s=2
# How often to correct a taint that something else has changed.
reconcile_interval_s=60

if ! hash curl kubectl; then exit 1; fi

# The argument is "present" or "absent".
set_taint_state() {
  local keys kubectl=(kubectl --request-timeout=5s)
  keys=$("${kubectl[@]}" get node "$node_name" --output='jsonpath={.spec.taints[*].key}') || return
  if [[ $1 == present && " $keys " != *" $taint_key "* ]]; then
    "${kubectl[@]}" taint node "$node_name" "$taint_key:NoSchedule"
  elif [[ $1 == absent && " $keys " == *" $taint_key "* ]]; then
    "${kubectl[@]}" taint node "$node_name" "$taint_key-"
  fi
}

failure_count=0
expected_state=
applied_state=
applied_time_s=0
while true; do
  if curl --fail --silent --noproxy '*' --max-time 2 --output /dev/null "$health_url"; then
    failure_count=0
    expected_state=absent
  elif ((++failure_count >= max_failure_count)); then
    expected_state=present
  fi
  if [[ $expected_state != "$applied_state" ]] || ((SECONDS - applied_time_s >= reconcile_interval_s)); then
    if set_taint_state "$expected_state"; then
      applied_state=$expected_state
      applied_time_s=$SECONDS
    else
      # The API server may have applied a request whose reply was lost.
      applied_state=unknown
    fi
  fi
  sleep "$check_interval_s"
done
