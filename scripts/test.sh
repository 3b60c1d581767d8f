#!/usr/bin/env bash
# Installs missing packages, builds, and runs the tests.
#
# Usage: scripts/test.sh [STAGE...]
#   unit     GoogleTest programs, the simulator with its mutants, and the Spin models
#   system   whole programs: racks, containers, containerd, packages and torture
#   address  the unit stage under the address and undefined-behaviour sanitizers
#   thread   the unit stage under the thread sanitizer
#   fuzz     each fuzzer for 30 seconds
#   kubelet  pods under a real kubelet, with faults; it needs micromamba
# The default is every stage but kubelet. Tests that mount or run containers need root.
set -euo pipefail
cd "$(dirname "$0")/.."

# A test runs several processes and has deadlines, so it gets more than one core.
job_count=$((($(nproc) + 2) / 3))

run_ctest() {
  ctest --test-dir "$1" --parallel "$job_count" --output-on-failure --no-tests=error "${@:2}"
}

declare -A sanitizers=([address]="address,undefined" [thread]=thread)

# Clang builds these, so its warnings are errors too.
build_with_sanitizers() {
  cmake -S . -B "build/$1" -G Ninja --log-level=WARNING -DCMAKE_C_COMPILER=clang-19 \
    -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS_RELEASE=-O1 \
    -DRACKPOOL_SANITIZER="${sanitizers[$1]}"
  nice cmake --build "build/$1" "${@:2}"
}

# Each stage repeats its build, and so reports the errors.
prebuild_sanitizer_stages() {
  for stage in "${stages[@]}"; do
    [[ ! -v sanitizers[$stage] ]] || build_with_sanitizers "$stage" --parallel $((($(nproc) + 1) / 2))
  done &>/dev/null
}

# Deadlines hold only on a machine that is not overloaded, so the tests that depend on one run
# apart from those that compile or start large racks. Torture sizes its racks for the whole machine,
# so nothing runs beside it.
run_system_tests() {
  scripts/install_containerd.sh
  local torture=tests/system/test_torture.py
  local pytest=(/usr/bin/python3 -m pytest --dist loadfile --ignore "$torture" tests/system)
  prebuild_sanitizer_stages &
  trap wait EXIT
  "${pytest[@]}" --numprocesses "$(((3 * job_count + 3) / 4))" -m 'not deadline'
  wait
  "${pytest[@]}" --numprocesses "$(((job_count + 1) / 2))" -m deadline
  /usr/bin/python3 -m pytest $torture
}

run_with_sanitizers() {
  build_with_sanitizers "$1"
  run_ctest "build/$1" --label-exclude models "${@:2}"
}

# A seed replays only if it takes the same steps with either compiler.
compare_simulator_builds() {
  local simulator=(bin/rackpool-simulator --seed-count 300 --print-cases)
  diff <(cd build && "${simulator[@]}" | sed '$d') <(cd "$1" && "${simulator[@]}" | sed '$d')
}

stages=("$@")
((${#stages[@]} > 0)) || stages=(unit system address thread fuzz)
scripts/build.sh --with-tests
for stage in "${stages[@]}"; do
  echo "== Stage $stage, after $SECONDS s"
  case $stage in
    unit) run_ctest build ;;
    system) run_system_tests ;;
    address)
      run_with_sanitizers address
      compare_simulator_builds build/address
      ;;
    # This sanitizer cannot map 4 TB, and its own locks delay the lease threads of a process with
    # hundreds of busy threads.
    thread) run_with_sanitizers thread -E 'FourTerabytes|ThirtyTwoNodes|OverloadTest' ;;
    fuzz) tests/fuzz/run.sh ;;
    kubelet) tests/kubernetes/run.sh ;;
    *)
      echo "unknown stage '$stage'; the stages are unit, system, address, thread, fuzz and kubelet" >&2
      exit 2
      ;;
  esac
done
echo "== All stages passed in $SECONDS s"
