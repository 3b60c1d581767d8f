#!/usr/bin/env bash
# Checks that the mutants.md files list exactly the mutants of src/core, and that their names are in the
# simulation library but not in the release library.
# Usage: check_mutant_names.sh SOURCE_DIRECTORY RELEASE_LIBRARY SIMULATION_LIBRARY
set -euo pipefail
source_directory=$1
release_library=$2
simulation_library=$3

names=$(grep -rhoP '(?<!#define )RACKPOOL_MUTANT\(\K\w+' "$source_directory/src/core" | sort -u)
documented_names=$(cat "$source_directory"/tests/{simulator,native_simulator}/mutants.md |
  grep -oP '^\| .\K\w+(?=. \|[^|]+\| P\d)' | sort)
if ! diff <(echo "$names") <(echo "$documented_names"); then
  echo "the mutants in src/core (<) differ from the tables in tests/ (>)"
  exit 1
fi
if ! diff <(echo "$names") <(grep -aoF -f <(echo "$names") "$simulation_library" | sort -u); then
  echo "these mutants (<) are missing from $simulation_library"
  exit 1
fi
if grep -aoF -e get_mutant_switch -e reach_schedule_point -f <(echo "$names") "$release_library"; then
  echo "$release_library contains these mutants or hooks"
  exit 1
fi
echo "none of the $(wc -l <<<"$names") mutants is in $release_library"
