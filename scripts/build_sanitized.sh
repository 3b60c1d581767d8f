#!/usr/bin/env bash
# Builds the tests of one sanitizer stage with Clang in build/STAGE.
#
# Usage: scripts/build_sanitized.sh address|thread|fuzz [NINJA_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

case "${1:-}" in
  address) options=("-DRACKPOOL_SANITIZER=address,undefined") target=tests/all ;;
  thread) options=(-DRACKPOOL_SANITIZER=thread) target=tests/all ;;
  fuzz) options=("-DRACKPOOL_SANITIZER=address,undefined" -DRACKPOOL_FUZZ=ON) target=fuzzers ;;
  *)
    echo "usage: $0 address|thread|fuzz [NINJA_ARGUMENT...]" >&2
    exit 2
    ;;
esac

cmake -S . -B "build/$1" -G Ninja --log-level=WARNING -DCMAKE_C_COMPILER=clang-19 \
  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS_RELEASE=-O1 "${options[@]}"
ninja -C "build/$1" -k 20 "${@:2}" $target
