#!/usr/bin/env bash
# Runs one fuzzer of build/fuzz on its seed inputs and on CORPUS_DIRECTORY, where it stores the
# inputs that it finds. The CORPUS_DIRECTORY `-` selects a temporary one.
#
# Usage: tests/fuzz/run_fuzzer.sh NAME CORPUS_DIRECTORY [LIBFUZZER_OPTION...]
# A failing input is written to build/fuzz/NAME-crash-*. tests/fuzz/seeds/NAME adds further seeds.
set -euo pipefail
cd "$(dirname "$0")/../.."

# A fuzzer that crashes cannot remove its temporary files.
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT

name=$1
corpus_directory=$2
[[ $corpus_directory != - ]] || corpus_directory=$TMPDIR/corpus
build/fuzz/bin/write_fuzz_seeds "$TMPDIR/seeds"
corpora=("$corpus_directory/$name" "$TMPDIR/seeds/$name")
mkdir -p "${corpora[@]}"
if [[ -d tests/fuzz/seeds/$name ]]; then corpora+=("tests/fuzz/seeds/$name"); fi

# With the seed 0, libFuzzer draws one.
"build/fuzz/bin/${name}_fuzzer" -seed="${RACKPOOL_TEST_SEED:-0}" -timeout=60 \
  -artifact_prefix="build/fuzz/$name-" "${@:3}" "${corpora[@]}"
