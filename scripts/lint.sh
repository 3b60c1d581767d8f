#!/usr/bin/env bash
# Runs the formatter check, the linters and the type checker on every tracked file. For C++, the
# build itself is the type check: it treats warnings as errors.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
source scripts/steps.bash
export MYPYPATH=scripts:bench:tests/system

# clang-tidy needs the compilation database and the generated protocol headers.
run_step build scripts/build.sh --with-tests || exit

run_step clang-format xargs -0 -n 50 -P "$(nproc)" clang-format-19 --dry-run --Werror \
  < <(git ls-files -z '*.h' '*.cc' '*.c')
run_step shellcheck xargs -0 shellcheck < <(git ls-files -z '*.sh' '*.bash' .ci/run)
run_step flake8 xargs -0 /usr/bin/python3 -m flake8 < <(git ls-files -z '*.py')
# One run per program, since several are named benchmark.py.
run_step mypy xargs -0 -n 1 -P "$(nproc)" /usr/bin/python3 -m mypy --no-error-summary \
  < <(git ls-files -z '*.py' ':!tests' ':!bench/report')
run_step clang-tidy /usr/bin/python3 scripts/run_clang_tidy.py
exit_with_summary
