#!/usr/bin/env bash
# A seed replays only if it takes the same steps with either compiler.
#
# Usage: tests/simulator/compare_builds.sh BUILD_DIRECTORY BUILD_DIRECTORY
set -euo pipefail

# The last line has the run's duration.
print_cases() {
  "$1/bin/rackpool-simulator" --jobs 2 --seed-count 300 --print-cases | sed '$d'
}

first_cases=$(print_cases "$1")
second_cases=$(print_cases "$2")
diff <(echo "$first_cases") <(echo "$second_cases")
