#!/bin/sh
# The entry point of RackPool's image. It copies the programs and the settings to the host, whose
# /opt/rackpool is mounted under /host, and runs rackpool-host there with the same arguments.
set -eu

bundle=$(echo /opt/rackpool/versions/*)
if [ ! -d "/host$bundle" ]; then
  rm -rf /host/opt/rackpool/partial
  mkdir -p /host/opt/rackpool/versions
  cp -a "$bundle" /host/opt/rackpool/partial
  find /host/opt/rackpool/partial -exec sync {} +
  mv /host/opt/rackpool/partial "/host$bundle"
fi
if [ "$1" = install ]; then
  rm -rf /host/opt/rackpool/staged
  mkdir -m 700 /host/opt/rackpool/staged
  cp -RL /settings/* /host/opt/rackpool/staged
fi
exec nsenter -t 1 -m -- "$bundle/bin/rackpool-host" "$@"
