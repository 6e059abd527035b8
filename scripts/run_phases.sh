#!/usr/bin/env bash
# Runs commands side by side, or in turn on a machine with fewer than 8 cores. Prints each one's
# output and time when it ends, and fails if any has failed.
# Usage: run_phases.sh LOG_DIRECTORY NAME COMMAND [NAME COMMAND...]
set -uo pipefail
log_directory=$1
shift
mkdir -p "$log_directory"

run_phase() {
  local start_time=$SECONDS outcome=passed
  bash -c "$2" >"$log_directory/$1.log" 2>&1 || outcome=FAILED
  echo "Phase $1 $outcome in $((SECONDS - start_time)) s" >>"$log_directory/$1.log"
  flock "$log_directory" cat "$log_directory/$1.log"
  [[ $outcome == passed ]]
}

exit_code=0 pids=() log_paths=()
while (($# > 0)); do
  echo "Phase $1 writes to $log_directory/$1.log"
  log_paths+=("$log_directory/$1.log")
  if (($(nproc) < 8)); then
    run_phase "$1" "$2" || exit_code=1
  else
    run_phase "$1" "$2" &
    pids+=($!)
  fi
  shift 2
done
for pid in "${pids[@]}"; do
  wait "$pid" || exit_code=1
done
tail --quiet --lines=1 "${log_paths[@]}"
exit "$exit_code"
