#!/usr/bin/env bash
# Runs the formatter check, the linters and the type checker on every tracked file. For C++, the
# build itself is the type check: it treats warnings as errors.
set -euo pipefail
cd "$(dirname "$0")/.."

# clang-tidy needs the compilation database and the generated protocol headers.
scripts/build.sh --with-tests

# Every tool runs, so that one pass shows all findings.
set +e
exit_code=0
trap 'exit_code=1' ERR

git ls-files -z '*.h' '*.cc' '*.c' | xargs -0 clang-format-19 --dry-run --Werror
git ls-files -z '*.sh' '*.bash' .ci/run | xargs -0 shellcheck
git ls-files -z '*.py' | xargs -0 /usr/bin/python3 -m flake8
# One run per program, since several are named benchmark.py.
git ls-files -z '*.py' ':!tests' ':!bench/report' |
  MYPYPATH=scripts:bench:tests/system \
    xargs -0 -n 1 -P "$(nproc)" /usr/bin/python3 -m mypy --no-error-summary
run-clang-tidy-19 -quiet -p build -j "$(nproc)" "^$PWD/(src|qualification|tests|bench|examples|demo)/" |
  { grep -vE '^(\[ *[0-9]+/[0-9]+\]|[0-9]+ warnings? generated|$)' || true; }
((exit_code != 0)) || echo "All linters passed."
exit $exit_code
