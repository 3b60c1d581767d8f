#!/usr/bin/env bash
# Unpacks Debian's containerd 1.7 and 2 into build/tools, for the tests. It changes neither the
# machine's packages nor its package lists.
#
# With --with-runc it also unpacks sid's runc, which pods in a user namespace need. With --with-soci
# it also unpacks sid's SOCI snapshotter, for bench/starts/deployments.py.
set -euo pipefail
cd "$(dirname "$0")/.."

# By series. No stable suite has containerd 2, and the others delete old versions. If no suite has
# a pinned version any more, the script warns and takes the oldest remaining one of its series.
declare -A pinned_versions=([1.7]=1.7.24 [2]=2.1.9)

tools=$PWD/build/tools
case ${1:-} in
  --with-runc) extra_path=$tools/runc/bin ;;
  --with-soci) extra_path=$tools/soci ;;
  *) extra_path=$tools ;;
esac
[[ -d $tools/containerd-1.7 && -d $tools/containerd-2 && -d $extra_path ]] && exit 0
mkdir -p "$tools"
apt_directory=$(mktemp --directory "$tools/apt.XXXXXX")
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"

mkdir -p lists/partial
# Debian's mirrors serve every suite, so use the one that the machine's own containerd comes from.
mirror=$(apt-cache madison containerd | awk '$6 == "bookworm/main" { print $5; exit }')
for suite in trixie forky sid; do
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
done >sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update

versions=$(apt-cache "${options[@]:1}" madison containerd | awk '{ print $3 }' | sort --version-sort)
for series in "${!pinned_versions[@]}"; do
  if ! version=$(grep -m 1 "^${pinned_versions[$series]}[~+-]" <<<"$versions"); then
    version=$(grep -m 1 "^$series\." <<<"$versions")
    echo "warning: Debian no longer has containerd ${pinned_versions[$series]}; using $version" >&2
  fi
  apt-get "${options[@]}" download "containerd=$version"
  dpkg --extract containerd_*.deb package
  rm -rf containerd_*.deb "$tools/containerd-$series"
  mv package/usr/bin "$tools/containerd-$series"
done

if [[ ${1:-} == --with-soci ]]; then
  apt-get "${options[@]}" download soci-snapshotter/sid
  dpkg --extract soci-snapshotter_*.deb "$tools/soci"
fi

if [[ ${1:-} == --with-runc ]]; then
  apt-get "${options[@]}" download {runc,libc6,libseccomp2}/sid
  for package in ./*.deb; do dpkg --extract "$package" "$tools/runc"; done
  libraries=$tools/runc/usr/lib/x86_64-linux-gnu
  # runc executes itself again, so a wrapper that starts it with sid's loader would not do.
  patchelf --set-interpreter "$libraries/ld-linux-x86-64.so.2" "$tools/runc/usr/sbin/runc"
  patchelf --force-rpath --set-rpath "$libraries" "$tools/runc/usr/sbin/runc"
  ln -s usr/sbin "$tools/runc/bin"
fi
