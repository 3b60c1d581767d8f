#!/usr/bin/env bash
# Installs missing packages and builds the optimised programs in build/bin.
#
# Usage: scripts/build.sh [--with-tests]
# With --with-tests, it also builds the tests, examples and benchmarks.
set -euo pipefail
cd "$(dirname "$0")/.."

case "${1:-}" in
  "") builds_tests=OFF package_lists=(scripts/packages.txt) ;;
  --with-tests) builds_tests=ON package_lists=(scripts/packages.txt scripts/test_packages.txt) ;;
  *)
    echo "usage: $0 [--with-tests]" >&2
    exit 2
    ;;
esac

scripts/install_packages.sh "${package_lists[@]}"
cmake -S . -B build -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release \
  -DRACKPOOL_BUILD_TESTS=$builds_tests
cmake --build build
