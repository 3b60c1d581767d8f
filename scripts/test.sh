#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests.
#
# Usage: scripts/test.sh [STAGE...] [--match REGEX] [--cores COUNT] [--allowed-skips FILE]
#   unit     GoogleTest programs, the simulator with its mutants, and the Spin models
#   system   whole programs: racks, containers, containerd, packages and torture
#   address  the unit stage under the address and undefined-behaviour sanitizers
#   thread   the unit stage under the thread sanitizer
#   fuzz     a fixed number of inputs for each fuzzer
#   kubelet  pods under a real kubelet, with faults; it needs micromamba
# The default is every stage but kubelet. Tests that mount or run containers need root.
# tests/README.md describes the options and the schedule.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
source scripts/steps.bash

stages=()
while (($# > 0)) && [[ $1 != -* ]]; do
  if [[ ! $1 =~ ^(unit|system|address|thread|fuzz|kubelet)$ ]]; then
    echo "unknown stage '$1'; the stages are unit, system, address, thread, fuzz and kubelet" >&2
    exit 2
  fi
  stages+=("$1")
  shift
done
((${#stages[@]} > 0)) || stages=(unit system address thread fuzz)

# Torture and the fuzzers use it, so each commit tests new cases and repeats its own.
commit=$(git rev-parse HEAD 2>/dev/null) || commit=1
export RACKPOOL_TEST_SEED=${RACKPOOL_TEST_SEED:-$((16#${commit:0:7}))}
echo "== RACKPOOL_TEST_SEED=$RACKPOOL_TEST_SEED"

run_step packages scripts/install_packages.sh scripts/packages.txt scripts/test_packages.txt || exit

# The builds run side by side, so that none leaves cores idle at its end. All of them end before
# the first test starts.
mkdir -p build
job_count=$((($(nproc) + 1) / 2))
declare -A build_pids
start_build() {
  run_step "build of $1" "${@:2}" &>"build/$1.log" &
  build_pids[$1]=$!
}
wait_for_build() {
  if wait "${build_pids[$1]}"; then
    grep -E '^(== |warning: )' "build/$1.log"
  else
    grep -vE '^\[[0-9]+/[0-9]+\] ' "build/$1.log"
    failed_steps+=("build-$1")
    return 1
  fi
}

echo "== Building; the logs are build/*.log"
start_build release scripts/build.sh --with-tests
for stage in "${stages[@]}"; do
  case $stage in
    system) start_build system scripts/install_containerd.sh ;;
    address | thread | fuzz) start_build "$stage" scripts/build_sanitized.sh "$stage" -j $job_count ;;
  esac
done
scheduled_stages=()
for stage in "${stages[@]}"; do
  if [[ -v build_pids[$stage] ]]; then wait_for_build "$stage" || continue; fi
  [[ $stage == kubelet ]] || scheduled_stages+=("$stage")
done
wait_for_build release || exit_with_summary

if ((${#scheduled_stages[@]} > 0)); then
  run_step tests /usr/bin/python3 scripts/test_runner/main.py "${scheduled_stages[@]}" "$@"
fi
[[ ${stages[*]} != *kubelet* ]] || run_step kubelet tests/kubernetes/run.sh
exit_with_summary
