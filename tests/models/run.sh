#!/usr/bin/env bash
# Checks spare_store.pml exhaustively with Spin. Usage: run.sh quick|mistakes|full [PROCESS_COUNT]
# `quick` takes about 2 minutes and 2 GB, `mistakes` up to that for each planted mistake, and `full`
# much longer. A check fails if its result differs from the expected one or is incomplete.
set -u
model_path=$(dirname "$(realpath "$0")")/spare_store.pml
export model_path

# Arguments: the expected result (holds or violated), then NAME=VALUE definitions.
run_check() {
  local expected=$1 result=incomplete build_directory
  shift
  build_directory=$(mktemp -d)
  cd "$build_directory" || return
  spin "${@/#/-D}" -a "$model_path" &&
    cc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=14000 -o pan pan.c && ./pan -E -m2000000 -w25 >output.txt
  if grep -q 'assertion violated.*at depth' output.txt &&
    ! grep -q 'invalid array index' output.txt; then
    result=violated
  elif grep -q 'errors: 0' output.txt && ! grep -qE 'not completed|too small' output.txt; then
    result=holds
  fi
  echo "$*: $result, expected $expected; $(awk '/states, stored/ {print $1}' output.txt) states"
  rm -rf "$build_directory"
  [[ $result == "$expected" ]]
}
export -f run_check

list_quick_checks() { echo holds MAX_EPOCH=2 MAX_RESTARTS=0; }

list_mistakes_checks() {
  for mistake in NO_EPOCH_COMPARISON EPOCH_ON_WRITES_ONLY COPY_BEFORE_FENCE COPY_FROM_ONE_SURVIVOR \
    COPY_FROM_RECOVERING_PEER SWITCH_WITHOUT_CANDIDATE CANDIDATE_ERASES_AT_START \
    MEMBERSHIP_NOT_STORED; do
    echo violated MAX_EPOCH=2 MAX_RESTARTS=0 MISTAKE=$mistake
  done
  for mistake in NO_INCARNATION_COMPARISON {COPY,CATCH_UP}_BEFORE_BOTH_HAVE_ADOPTED; do
    echo violated MAX_EPOCH=2 MAX_RESTARTS=1 MISTAKE="$mistake"
  done
  echo violated MAX_EPOCH=4 MAX_RESTARTS=0 MISTAKE=REPORT_OF_EARLIER_EPOCH
  echo violated MAX_EPOCH=2 MAX_RESTARTS=0 PROPERTY=NO_READ_FROM_SPARE
}

list_full_checks() {
  echo holds MAX_EPOCH=2 MAX_RESTARTS=1
  echo holds MAX_EPOCH=3 MAX_RESTARTS=0
}

"list_${1:-quick}_checks" | xargs -P "${2:-1}" -L 1 bash -c 'run_check "$@"' run_check
