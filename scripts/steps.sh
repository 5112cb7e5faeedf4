# Sourced by .ci/run and scripts/test. Times each step, and lists all times when the script exits.
# The exit code is nonzero if any step has failed.

step_results_path=$(mktemp)

print_step_results() {
    local exit_code=$?
    echo "== Steps of $0, $SECONDS s in all"
    cat "$step_results_path"
    if [ $exit_code = 0 ] && grep --quiet '^FAILED' "$step_results_path"; then exit_code=1; fi
    rm "$step_results_path"
    exit $exit_code
}
trap print_step_results EXIT

# Usage: record_step OUTCOME DURATION_S NAME
record_step() {
    printf '%-7s %5d s  %s\n' "$@" | tee -a "$step_results_path"
}

# Usage: run_step NAME COMMAND...
# The script continues after a failure. Do not call it in a condition, where Bash ignores `set -e` inside COMMAND.
run_step() {
    local name=$1 start_time=$SECONDS outcome=passed
    shift
    set +e
    (
        set -e
        "$@"
    )
    step_exit_code=$?
    set -e
    [ $step_exit_code = 0 ] || outcome=FAILED
    record_step $outcome $((SECONDS - start_time)) "$name"
}

# Like run_step, but a failure ends the script.
require_step() {
    run_step "$@"
    return $step_exit_code
}
