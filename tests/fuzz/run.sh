#!/usr/bin/env bash
# Builds the fuzzers with the address and undefined-behaviour sanitizers, and runs them side by side.
#
# Usage: tests/fuzz/run.sh [SECONDS [NAME...]]
# The default is 30 seconds of each NAME_fuzzer.cc. The corpora grow in build/fuzz/corpus.
set -euo pipefail
cd "$(dirname "$0")/../.."

duration_s=${1:-30}
names=("${@:2}")
if ((${#names[@]} == 0)); then
  for source in tests/fuzz/*_fuzzer.cc; do names+=("$(basename "$source" _fuzzer.cc)"); done
fi

build=build/fuzz
scripts/build_sanitized.sh fuzz

process_ids=()
for name in "${names[@]}"; do
  tests/fuzz/run_fuzzer.sh "$name" $build/corpus -max_total_time="$duration_s" &>"$build/$name.log" &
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
