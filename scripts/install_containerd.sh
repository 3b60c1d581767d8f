#!/usr/bin/env bash
# Unpacks Debian's containerd 1.7 (trixie) and 2.x (sid) into build/tools, for the tests. It changes
# neither the machine's packages nor its package lists.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=$PWD/build/tools
[[ -d $tools/containerd-1.7 && -d $tools/containerd-2 ]] && exit 0
mkdir -p "$tools"
apt_directory=$(mktemp --directory "$tools/apt.XXXXXX")
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"

mkdir -p lists/partial
# Debian's mirrors serve every suite, so use the one that the machine's own containerd comes from.
mirror=$(apt-cache madison containerd | awk '$6 == "bookworm/main" { print $5; exit }')
for suite in trixie sid; do
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
done >sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update

for entry in 1.7:trixie 2:sid; do
  apt-get "${options[@]}" download "containerd/${entry#*:}"
  dpkg --extract containerd_*.deb package
  rm -rf containerd_*.deb "$tools/containerd-${entry%:*}"
  mv package/usr/bin "$tools/containerd-${entry%:*}"
done
