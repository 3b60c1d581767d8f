#!/usr/bin/env bash
# Checks one Spin model exhaustively. With a variant, succeeds only if an assertion is violated.
#
# Usage: models/check.sh MODEL.pml [VARIANT]
set -euo pipefail

model=$(realpath "$1")
variant=${2:-}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin ${variant:+"-D$variant"} -a "$model"
gcc -O1 -w -DSAFETY -DMEMLIM=4096 -o pan pan.c
# -E: a process that blocks for ever models a crash, and is no error.
./pan -E -w24 -m100000 | tee output | grep -E 'violated|errors:|states, stored|not completed'

if [[ -n $variant ]]; then
  grep -q 'assertion violated' output
else
  grep -q 'errors: 0' output && ! grep -qiE 'not completed|too small|out of memory' output
fi
