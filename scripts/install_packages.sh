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

echo "Installing ${missing[*]}"
as_root=()
((EUID == 0)) || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install --yes -qq --no-install-recommends "${missing[@]}" >/dev/null
