# Functions for a script whose steps all run, so that one failure hides no other.

failed_steps=()

# Usage: run_step NAME COMMAND...
# Prints the step's duration. Returns 1 and adds NAME to failed_steps if the command fails.
run_step() {
  local start_s=$SECONDS
  if "${@:2}"; then
    echo "== $1: passed in $((SECONDS - start_s)) s"
  else
    echo "== $1: FAILED after $((SECONDS - start_s)) s"
    failed_steps+=("$1")
    return 1
  fi
}

exit_with_summary() {
  if ((${#failed_steps[@]} > 0)); then
    echo "== $0 failed after $SECONDS s in: ${failed_steps[*]}"
    exit 1
  fi
  echo "== $0 passed in $SECONDS s"
  exit 0
}
