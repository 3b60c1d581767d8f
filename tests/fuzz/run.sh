#!/usr/bin/env bash
# Builds the fuzzers with the address and undefined-behaviour sanitizers, and runs them side by side.
#
# Usage: tests/fuzz/run.sh [SECONDS [NAME...]]
# The default is 30 seconds of each NAME_fuzzer.cc. The corpora grow in build/fuzz/corpus, and a
# failing input is written to build/fuzz/NAME-crash-*. tests/fuzz/seeds/NAME adds further seeds.
set -euo pipefail
cd "$(dirname "$0")/../.."

duration_s=${1:-30}
names=("${@:2}")
if ((${#names[@]} == 0)); then
  for source in tests/fuzz/*_fuzzer.cc; do names+=("$(basename "$source" _fuzzer.cc)"); done
fi

build=build/fuzz
cmake -S . -B $build -G Ninja --log-level=WARNING -DCMAKE_C_COMPILER=clang-19 \
  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS_RELEASE=-O1 \
  -DRACKPOOL_SANITIZER=address,undefined -DRACKPOOL_FUZZ=ON
cmake --build $build --target fuzzers
$build/bin/write_fuzz_seeds $build/corpus

# A fuzzer that crashes cannot remove its temporary files.
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT

process_ids=()
for name in "${names[@]}"; do
  corpora=("$build/corpus/$name")
  mkdir -p "${corpora[0]}"
  if [[ -d tests/fuzz/seeds/$name ]]; then corpora+=("tests/fuzz/seeds/$name"); fi
  "$build/bin/${name}_fuzzer" -max_total_time="$duration_s" -timeout=60 \
    -artifact_prefix="$build/$name-" "${corpora[@]}" >"$build/$name.log" 2>&1 &
  process_ids+=($!)
done

exit_code=0
for index in "${!names[@]}"; do
  name=${names[index]}
  if wait "${process_ids[index]}"; then
    echo "$name: $(tail -n 1 "$build/$name.log")"
  else
    echo "$name: FAILED; the log is $build/$name.log"
    tail -n 40 "$build/$name.log"
    exit_code=1
  fi
done
exit $exit_code
