#!/usr/bin/env bash
# Installs the missing Debian packages among those that the given list files name.
set -euo pipefail

missing=()
while read -r package; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing+=("$package")
  fi
done < <(grep --no-filename --invert-match --extended-regexp '^\s*(#|$)' "$@" | sort --unique)
((${#missing[@]} > 0)) || exit 0
if ((EUID != 0)); then
  echo "Running sudo, because root must install ${missing[*]}"
  exec sudo "$0" "$@"
fi

# Only the programs of these packages are used, but Debian also starts and enables their services.
service_packages=(containerd docker-registry etcd-server memcached prometheus)
policy_script=/usr/sbin/policy-rc.d
creates_policy=false

disable_new_services() {
  for package in "${service_packages[@]}"; do
    [[ " ${missing[*]} " == *" $package "* ]] || continue
    service=${package%-server}
    rm -f /etc/systemd/system/*.wants/"$service.service"
    if [[ -x /etc/init.d/$service ]]; then update-rc.d "$service" disable >/dev/null 2>&1; fi
  done
  if $creates_policy; then rm -f "$policy_script"; fi
}
trap disable_new_services EXIT

# Exit code 101 forbids the start of a service. An administrator's own policy stays in force.
if [[ ! -e $policy_script ]]; then
  creates_policy=true
  printf '#!/bin/sh\n# Temporary, while RackPool installs packages.\nexit 101\n' >"$policy_script"
  chmod 755 "$policy_script"
fi

echo "Installing ${missing[*]}"
apt-get update -qq
DEBIAN_FRONTEND=noninteractive \
  apt-get install --yes -qq --no-install-recommends "${missing[@]}" >/dev/null
