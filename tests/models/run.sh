#!/usr/bin/env bash
# Checks the models of this directory exhaustively with Spin.
# Usage: run.sh quick|mistakes|full [MODEL [PROCESS_COUNT]]
# `quick` has small bounds, `mistakes` expects each planted mistake to be refuted, and `full` takes
# minutes and up to 14 GB for each check. A check fails if its result differs from the expected one
# or is incomplete.
set -u
model_directory=$(dirname "$(realpath "$0")")
export model_directory

# Arguments: the model, the expected result (holds or violated), then NAME=VALUE definitions.
run_check() {
  local model=$1 expected=$2 result=incomplete build_directory
  shift 2
  build_directory=$(mktemp -d)
  cd "$build_directory" || return
  spin "${@/#/-D}" -a "$model_directory/$model.pml" &&
    cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=14000 -o pan pan.c && ./pan -E -m5000000 -w24 >output.txt
  if grep -q 'assertion violated.*at depth' output.txt &&
    ! grep -q 'invalid array index' output.txt; then
    result=violated
  elif grep -q 'errors: 0' output.txt && ! grep -qE 'not completed|too small' output.txt; then
    result=holds
  fi
  echo "$model $*: $result, expected $expected;" \
    "$(awk '/states, stored/ {print $1}' output.txt) states, $SECONDS s"
  rm -rf "$build_directory"
  [[ $result == "$expected" ]]
}
export -f run_check

list_quick_checks() {
  echo provisional_job holds MAX_ADMISSIONS=2 MAX_TAKEOVERS=1
  echo scheduler_link holds MAX_CALLS=5
  echo tenant_move holds LEADER_COUNT=2 MAX_TAKEOVERS=1
  echo spare_store holds MAX_EPOCH=2 MAX_RESTARTS=0
  echo in_sync_set holds MAX_RESTARTS=1 MAX_EXCLUSIONS=2
  echo in_sync_set holds MAX_RESTARTS=2 MAX_EXCLUSIONS=0 QUORUM=7
  echo spare_member holds MAX_RENAMES=1 BAD_DISK_NODES=3 REPLACED_NODES=4
  echo spare_member holds MAX_RENAMES=0 REPLACED_NODES=0 RETENTION=1
  echo metadata_restart holds NODE_COUNT=3
  echo metadata_vacancy holds HAS_LOGS=0 JOINING_NODES=31
  echo study_approvals holds HOLDER_COUNT=7 THRESHOLD=3
  echo study_approvals holds HOLDER_COUNT=4 THRESHOLD=2
  echo study_approvals holds HOLDER_COUNT=8 THRESHOLD=4
  echo study_approvals holds HOLDER_COUNT=4 THRESHOLD=2 FORKED=1
  echo study_handover holds HOLDER_COUNT=7 THRESHOLD=3
  echo study_handover holds HOLDER_COUNT=8 THRESHOLD=4
  echo study_handover holds HOLDER_COUNT=3 THRESHOLD=2
  echo study_handover holds HOLDER_COUNT=3 THRESHOLD=2 ALLOWS_OVERLAP=1 PROPERTY=KNOWN_SET
}

# A pair is MISTAKE:PROPERTY. With mistake 0, the violation shows that a state is reachable.
list_mistakes_checks() {
  local move="tenant_move violated" store="spare_store violated" pair mistake property
  echo "$move" MAX_MOVES=1 MAX_TAKEOVERS=1 MISTAKE=NO_FENCE PROPERTY=ONE_OUTCOME
  for property in ONE_OUTCOME NO_JOB_LOST P2 P4; do
    echo "$move" LEADER_COUNT=2 MAX_MOVES=1 MAX_TAKEOVERS=0 MISTAKE=DIRECTORY_ONLY PROPERTY=$property
  done
  for pair in {NO_STUB,EXPORT_BEFORE_COMMIT,KEEP_ADMISSIONS,DROP_ARCHIVED_BOUND}:ONE_OUTCOME \
    {UNNUMBERED_ACKNOWLEDGMENT,TENANT_RECORD_FIRST,INPUT_RANGE_PER_SHARD}:NO_JOB_LOST \
    {NO_MOVE_PREFIX,DROP_WATERMARK}:NO_JOB_LOST ARCHIVE_BEFORE_COMMIT:P2 \
    {DROP_RETIRING,NO_GENERATION_RECHECK}:P4 NO_STUB:ONE_OWNER \
    0:{NO_STALE_TASK,NO_SUCCESS_AFTER_MOVES}; do
    echo "$move" LEADER_COUNT=2 MAX_TAKEOVERS=1 MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  for pair in {NO_LOOKUP,RESPONSE_BEFORE_COMMIT}:ONE_OUTCOME NO_LOOKUP:USAGE \
    {NO_SECOND_ADMISSION,RUN_SURVIVES_RETIREMENT}:P4 NO_SECOND_ADMISSION:QUOTA \
    {ACCEPTANCE_WITHOUT_INPUT,RELEASE_BEFORE_COMMIT}:NO_JOB_LOST \
    {COMPLETION_OF_OTHER_ADMISSION,SWEEP_OF_ADMITTED_RUN,SWEEP_WITHOUT_CONFIRMATION}:P2 \
    STOP_DELETES_ALL_RESULTS:P2 RUN_SURVIVES_OTHER_INPUT:ACCEPTED_INPUT \
    0:{NO_PROVISIONAL_COMMIT,NO_COMMIT_DURING_PROMOTION}; do
    echo provisional_job violated MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  for mistake in NO_CALL_COUNT SHARED_HELD_JOB HELD_JOINS_STORED SILENT_EVICTION; do
    echo scheduler_link violated MAX_CALLS=4 MISTAKE=$mistake
  done
  # The protocol in which the older mistakes are planted must hold without them.
  echo spare_store holds MAX_EPOCH=2 MAX_RESTARTS=0 MISTAKE=-1
  for mistake in NO_EPOCH_COMPARISON EPOCH_ON_WRITES_ONLY COPY_BEFORE_FENCE COPY_FROM_ONE_SURVIVOR \
    COPY_FROM_RECOVERING_PEER SWITCH_WITHOUT_CANDIDATE CANDIDATE_ERASES_AT_START \
    MEMBERSHIP_NOT_STORED PROMOTION_BEFORE_SURVIVORS_AGREE CATCH_UP_WITHOUT_SECOND_POLL; do
    echo "$store" MAX_EPOCH=2 MAX_RESTARTS=0 MISTAKE=$mistake
  done
  for mistake in NO_INCARNATION_COMPARISON {COPY,CATCH_UP}_BEFORE_BOTH_HAVE_ADOPTED; do
    echo "$store" MAX_EPOCH=2 MAX_RESTARTS=1 MISTAKE="$mistake"
  done
  echo "$store" MAX_EPOCH=4 MAX_RESTARTS=0 MISTAKE=REPORT_OF_EARLIER_EPOCH
  echo "$store" MAX_EPOCH=2 MAX_RESTARTS=0 PROPERTY=NO_READ_FROM_SPARE
  for mistake in ANY_TWO_ACKNOWLEDGMENTS NO_EXCLUSION_ID_COMPARISON PERMIT_FROM_READ NO_FENCE \
    FENCE_DURING_GRANT PERMIT_SURVIVES_RESTART_OF_PEER CATCH_UP_FROM_EXCLUDED_PEER; do
    echo in_sync_set violated MAX_RESTARTS=1 MISTAKE=$mistake
  done
  for mistake in PERMIT_SURVIVES_RESTART INCLUSION_BY_RECOVERING_STORE RECORD_READ_AFTER_COPY; do
    echo in_sync_set violated MAX_EXCLUSIONS=1 MISTAKE=$mistake
  done
  # Writes without etcd are safe only if every restart copies both peers.
  for mistake in ANY_TWO_ACKNOWLEDGMENTS EXCLUSION_ON_STORE_DISKS; do
    echo in_sync_set violated MAX_RESTARTS=1 MAX_EXCLUSIONS=0 MISTAKE=$mistake PROPERTY=NO_WRITE_LOST
  done
  echo in_sync_set holds MAX_EXCLUSIONS=0 MISTAKE=ANY_TWO_ACKNOWLEDGMENTS PROPERTY=NO_WRITE_LOST \
    NEEDS_BOTH_PEERS=1
  echo in_sync_set violated MAX_EXCLUSIONS=0 QUORUM=7 MISTAKE=THREE_WITHOUT_INCARNATIONS
  echo in_sync_set violated MAX_EXCLUSIONS=0 QUORUM=7 PROPERTY=NO_CATCH_UP_FROM_ONE
  for pair in {NO_SLOT_LOCK,NO_VOTER_CHECK,NO_SECOND_WRITE}:TWO_COPIES NO_SLOT_LOCK:THREE_VOTERS \
    {RENAME_AT_CLAIM,NAMES_ON_ONE_DISK,SERVING_WITHOUT_NAMES}:NO_WRITE_LOST \
    {RESTART_IGNORES_EVICTED_LOG,RESTART_WITH_ANY_THREE}:NO_WRITE_LOST 0:NO_RESTART_WITH_SPARE; do
    echo spare_member violated MAX_RENAMES=1 MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  for property in SECOND_COPY_KEPT NO_WRITE_LOST; do
    echo spare_member violated MAX_RENAMES=0 REPLACED_NODES=0 RETENTION=1 \
      MISTAKE=ERASURE_BESIDE_SOLE_VOTER PROPERTY=$property
  done
  echo spare_member violated MAX_RENAMES=0 REPLACED_NODES=0 RETENTION=1 \
    MISTAKE=EXPIRY_BY_REMOVAL PROPERTY=TWO_COPIES
  for pair in {NO_OMITTED_TOKEN_CHECK,UNWRITABLE_LOG_IGNORED,TIMEOUT_COUNTS_AS_EMPTY}:NO_WRITE_LOST \
    UNREADABLE_LOG_NOT_CONFIRMED:NO_WRITE_LOST \
    {UNCOUNTED_FAILURE,NO_COPY,SLOW_VOTER_STAYS,STARTING_PEER_NOT_COUNTED}:PROGRESS; do
    echo metadata_restart violated MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  for pair in {UNRECORDED_EXPIRY,END_BEFORE_REMOVAL,NO_VOTER_CHECK}:THREE_VOTERS \
    STRAY_LEARNER_STAYS:NO_BLOCKING_LEARNER 0:NO_REJOIN_BESIDE_EMPTY_SLOT; do
    echo metadata_vacancy violated HAS_LOGS=0 JOINING_NODES=31 MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  echo metadata_vacancy violated MISTAKE=RESTART_OF_THREE_VOTERS PROPERTY=NO_WRITE_LOST
  echo metadata_vacancy violated PROPERTY=NO_RESTART_OF_THREE_VOTERS
  for pair in {SMALL_QUORUM,NO_SET_CHECK,SIGN_BEFORE_LOG,NO_LOG_ID}:ONE_SET 0:NOT_ALL_RELEASED \
    {NO_ORDER_CHECK,PAIRWISE_OVERLAP,COVERED_BY_ANCESTOR,NO_LOG_ID}:NO_SMALL_GROUP; do
    echo study_approvals violated MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  echo study_approvals violated HOLDER_COUNT=4 THRESHOLD=2 FORKED=1 MISTAKE=COVERED_UNDER_ANY_HISTORY
  echo study_approvals violated HOLDER_COUNT=8 THRESHOLD=4 MISTAKE=INTERSECTION_QUORUM PROPERTY=HONEST_SHARE
  for pair in {NO_HANDOVER,TOO_FEW_HANDOVERS,APPROVAL_AFTER_HANDOVER}:KNOWN_SET \
    SECOND_HANDOVER:ONE_SUCCESSOR; do
    echo study_handover violated MISTAKE="${pair%:*}" PROPERTY="${pair#*:}"
  done
  echo study_handover violated HOLDER_COUNT=3 THRESHOLD=2 ALLOWS_OVERLAP=1 PROPERTY=ONE_SUCCESSOR
}

list_full_checks() {
  echo provisional_job holds MAX_ADMISSIONS=2 MAX_TAKEOVERS=2
  echo scheduler_link holds MAX_CALLS=7
  echo tenant_move holds LEADER_COUNT=2 MAX_TAKEOVERS=2
  echo tenant_move holds MAX_TAKEOVERS=1
  echo tenant_move holds LEADER_COUNT=2 JOB_COUNT=2 MAX_MOVES=1 MAX_TAKEOVERS=1
  echo tenant_move holds LEADER_COUNT=2 MAX_MOVES=3 MAX_TAKEOVERS=1
  echo tenant_move holds LEADER_COUNT=2 JOB_COUNT=2 MAX_TAKEOVERS=0
  echo spare_store holds MAX_EPOCH=2 MAX_RESTARTS=1
  echo spare_store holds MAX_EPOCH=3 MAX_RESTARTS=0
  echo in_sync_set holds MAX_RESTARTS=2 MAX_EXCLUSIONS=1
  echo spare_member holds MAX_RENAMES=1
  echo spare_member holds MAX_RENAMES=2
  echo metadata_restart holds NODE_COUNT=5 FAULTY_NODES=1 PAUSED_NODES=0
  echo metadata_vacancy holds JOINING_NODES=17
}

"list_${1:-quick}_checks" | grep "^${2:-}" |
  xargs -P "${3:-1}" -L 1 bash -c 'run_check "$@"' run_check
