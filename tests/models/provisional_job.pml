/* One job identifier with any number of submissions: provisional runs, promotions, a deletion, a
 * generation change, a quota that fills, and takeovers (src/coordinator/shard/job_machine.h).
 *
 * The leader changes its mirror at once. A commit makes the mirror durable and releases what waits
 * for it; a takeover discards both. A gateway or a worker may crash at any step, so each of their
 * steps is optional. Tasks, reports and store deletions stay deliverable forever, which covers
 * duplication, reordering, pauses and deposed leaders. Quorum writes are atomic here.
 *
 * -DMISTAKE=NAME plants one mistake. -DPROPERTY=NAME checks only that property. */

#ifndef MAX_ADMISSIONS
#define MAX_ADMISSIONS 2
#endif
#ifndef MAX_TAKEOVERS
#define MAX_TAKEOVERS 1
#endif

#define NO_LOOKUP 1
#define RESPONSE_BEFORE_COMMIT 2
#define NO_SECOND_ADMISSION 3
#define RUN_SURVIVES_RETIREMENT 4
#define ACCEPTANCE_WITHOUT_INPUT 5
#define RELEASE_BEFORE_COMMIT 6
#define COMPLETION_OF_OTHER_ADMISSION 7
#define SWEEP_OF_ADMITTED_RUN 8
#define SWEEP_WITHOUT_CONFIRMATION 9
#define STOP_DELETES_ALL_RESULTS 10
#define RUN_SURVIVES_OTHER_INPUT 11
#ifndef MISTAKE
#define MISTAKE 0
#endif

#define ONE_OUTCOME 1
#define NO_JOB_LOST 2
#define P2 3
#define P4 4
#define USAGE 5
#define QUOTA 6
#define ACCEPTED_INPUT 7
/* These two are violated, which shows that the model reaches those states. */
#define NO_PROVISIONAL_COMMIT 8
#define NO_COMMIT_DURING_PROMOTION 9
#ifndef PROPERTY
#define PROPERTY 0
#endif
#define CHECK(property, condition) \
  assert((condition) || (PROPERTY != property && (PROPERTY != 0 || property > ACCEPTED_INPUT)))

/* An object is a bit. Admission numbers start at 1. Each admission has a stored input, a result of
 * its held input and a result of its stored input. */
#define INPUT(admission) (1 << (3 * (admission) - 3))
#define HELD_RESULT(admission) (1 << (3 * (admission) - 2))
#define STORED_RESULT(admission) (1 << (3 * (admission) - 1))
#define ALL_RESULTS 438
#define EXISTS(object) ((written & ~deleted & (object)) != 0)

mtype = { NONE, ACCEPTED, SUCCEEDED, FAILED, DELETED, RUNNING, PROMOTING };

typedef Records {
  mtype state = NONE;
  /* Of the job's record. */
  byte admission;
  short result;
  byte usage_count;
  bool is_generation_replaced;
  bool is_quota_full;
}
Records durable, mirror;

/* The leader's memory. `run_state` is NONE, RUNNING, PROMOTING or ACCEPTED. */
byte admitted, admission_count, takeover_count;
mtype run_state = NONE;
bool is_upload_permitted, is_retired;
/* Only while `run_state` is ACCEPTED: the accepted input differs from the held one. */
bool has_other_input;
/* What waits for the next commit. */
bool has_queued_response, has_queued_acknowledgment;
short queued_deletions;
/* The job's state as the last deposed leader has it. */
mtype deposed_state = ACCEPTED;

short dispatched, written, deleted, issued_deletions;

/* What clients have observed. */
mtype seen_state = NONE;
short seen_result;
bool is_generation_acknowledged;

#define IS_UNUSED (mirror.state == NONE || (MISTAKE == NO_LOOKUP && mirror.state != ACCEPTED))
#define IS_ADMISSIBLE (!mirror.is_generation_replaced && !mirror.is_quota_full)
#define IS_PROVISIONAL (run_state == RUNNING || run_state == PROMOTING)
#define RANK(state) (state == NONE -> 0 : (state == ACCEPTED -> 1 : (state == DELETED -> 3 : 2)))

inline copy_records(source, target) {
  target.state = source.state; target.admission = source.admission; target.result = source.result;
  target.usage_count = source.usage_count; target.is_quota_full = source.is_quota_full;
  target.is_generation_replaced = source.is_generation_replaced
}

inline send_response() {
  CHECK(ONE_OUTCOME, RANK(mirror.state) >= RANK(seen_state) &&
        (RANK(seen_state) != 2 || mirror.state == DELETED ||
         (mirror.state == seen_state && mirror.result == seen_result)));
  seen_state = mirror.state; seen_result = mirror.result
}

/* Deletes the run's results without waiting for a commit. */
inline stop_run(owner) {
  if
  :: run_state != NONE ->
     issued_deletions = issued_deletions |
                        (MISTAKE == STOP_DELETES_ALL_RESULTS -> ALL_RESULTS : HELD_RESULT(owner))
  :: else
  fi;
  run_state = NONE; has_other_input = false
}

inline release_input(owner) {
  if
  :: MISTAKE == RELEASE_BEFORE_COMMIT -> issued_deletions = issued_deletions | INPUT(owner)
  :: else -> queued_deletions = queued_deletions | INPUT(owner)
  fi
}

inline end_admission() {
  stop_run(admitted); release_input(admitted); admitted = 0; is_upload_permitted = false
}

inline accept_job() {
  CHECK(P4, !is_generation_acknowledged);
  mirror.state = ACCEPTED; mirror.admission = admitted; admitted = 0; is_upload_permitted = false
}

inline finish_job(outcome, object) {
  mirror.state = outcome; mirror.result = object; mirror.usage_count++; run_state = NONE;
  has_other_input = false;
  release_input(mirror.admission)
}

inline complete_held_run(number) {
  (run_state != NONE && (written & HELD_RESULT(number)) != 0 &&
   (number == (run_state == ACCEPTED -> mirror.admission : admitted) ||
    MISTAKE == COMPLETION_OF_OTHER_ADMISSION)) ->
  if
  :: run_state == ACCEPTED ->
     CHECK(ACCEPTED_INPUT, !has_other_input); finish_job(SUCCEEDED, HELD_RESULT(number))
  :: IS_PROVISIONAL && (IS_ADMISSIBLE || MISTAKE == NO_SECOND_ADMISSION ||
                        MISTAKE == RUN_SURVIVES_RETIREMENT) ->
     CHECK(P4, !mirror.is_generation_replaced || MISTAKE == RUN_SURVIVES_RETIREMENT);
     CHECK(QUOTA, !mirror.is_quota_full);
     CHECK(NO_PROVISIONAL_COMMIT, run_state != RUNNING);
     CHECK(NO_COMMIT_DURING_PROMOTION, run_state != PROMOTING);
     accept_job(); finish_job(SUCCEEDED, HELD_RESULT(number))
  :: else -> end_admission()
  fi
}

inline sweep_result(number) {
  if
  :: EXISTS(HELD_RESULT(number)) && (mirror.state == NONE || mirror.state == DELETED) &&
     (admitted != number || MISTAKE == SWEEP_OF_ADMITTED_RUN) ->
     queued_deletions = queued_deletions | HELD_RESULT(number)
  :: MISTAKE == SWEEP_WITHOUT_CONFIRMATION && deposed_state == NONE && EXISTS(HELD_RESULT(number)) ->
     issued_deletions = issued_deletions | HELD_RESULT(number)
  fi
}

inline write_result(object) { (dispatched & ~written & ~deleted & object) != 0 -> written = written | object }

inline run_admission_steps(number) {
  if
  :: write_result(HELD_RESULT(number))
  :: write_result(STORED_RESULT(number))
  :: complete_held_run(number)
  :: sweep_result(number)
  fi
}

active proctype Shard() {
  do
  :: atomic {
     if
     /* An admission, with or without a run. */
     :: admitted == 0 && IS_UNUSED && IS_ADMISSIBLE && admission_count < MAX_ADMISSIONS ->
        admission_count++; admitted = admission_count;
        if
        :: run_state = RUNNING; dispatched = dispatched | HELD_RESULT(admitted)
        :: is_upload_permitted = true
        fi
     /* A promotion, and another submission that renews the admission. */
     :: run_state == RUNNING -> run_state = PROMOTING; is_upload_permitted = true
     :: admitted != 0 -> is_upload_permitted = true
     :: is_upload_permitted && (deleted & INPUT(admitted)) == 0 -> written = written | INPUT(admitted)
     :: is_upload_permitted && !mirror.is_generation_replaced &&
        ((written & INPUT(admitted)) != 0 || MISTAKE == ACCEPTANCE_WITHOUT_INPUT) ->
        accept_job();
        if
        :: run_state != NONE -> run_state = ACCEPTED
        /* Another submission has stored another payload under the admission. */
        :: run_state != NONE && MISTAKE != RUN_SURVIVES_OTHER_INPUT -> stop_run(mirror.admission)
        :: run_state != NONE && MISTAKE == RUN_SURVIVES_OTHER_INPUT ->
           run_state = ACCEPTED; has_other_input = true
        :: else
        fi
     /* A run fails or times out; a gateway detaches or an admission expires. */
     :: IS_PROVISIONAL -> stop_run(admitted); is_upload_permitted = true
     :: run_state == ACCEPTED -> stop_run(mirror.admission)
     :: admitted != 0 -> end_admission()

     :: mirror.state == ACCEPTED && (durable.state == ACCEPTED || run_state == ACCEPTED) ->
        dispatched = dispatched | STORED_RESULT(mirror.admission)
     :: mirror.state == ACCEPTED && (written & STORED_RESULT(mirror.admission)) != 0 ->
        finish_job(SUCCEEDED, STORED_RESULT(mirror.admission))
     :: mirror.state == ACCEPTED -> finish_job(FAILED, 0)
     :: mirror.state == SUCCEEDED || mirror.state == FAILED ->
        mirror.state = DELETED; queued_deletions = queued_deletions | mirror.result
     /* The archival deletes the results that the record does not name. */
     :: RANK(mirror.state) >= 2 -> queued_deletions = queued_deletions | (ALL_RESULTS & ~mirror.result)
     :: run_admission_steps(1)
     :: run_admission_steps(2)
     :: run_admission_steps(3)
     :: (issued_deletions & ~deleted) != 0 -> deleted = deleted | issued_deletions

     :: !mirror.is_quota_full -> mirror.is_quota_full = true
     :: !mirror.is_generation_replaced -> mirror.is_generation_replaced = true
     :: mirror.is_generation_replaced && mirror.state != ACCEPTED && !is_retired ->
        if :: IS_PROVISIONAL && MISTAKE != RUN_SURVIVES_RETIREMENT -> end_admission() :: else fi;
        is_retired = true; has_queued_acknowledgment = true

     /* A response shows the mirror of the commit that it waits for, or an earlier state. */
     :: MISTAKE == RESPONSE_BEFORE_COMMIT -> send_response()
     :: MISTAKE != RESPONSE_BEFORE_COMMIT -> has_queued_response = true
     :: copy_records(mirror, durable);
        if :: has_queued_response -> send_response() :: else fi;
        is_generation_acknowledged = is_generation_acknowledged || has_queued_acknowledgment;
        issued_deletions = issued_deletions | queued_deletions;
        has_queued_response = false; has_queued_acknowledgment = false; queued_deletions = 0
     /* Also a tenant's move, which recovers the shard from its records. */
     :: takeover_count < MAX_TAKEOVERS ->
        takeover_count++;
        if :: MISTAKE == SWEEP_WITHOUT_CONFIRMATION -> deposed_state = mirror.state :: else fi;
        copy_records(durable, mirror);
        admitted = 0; run_state = NONE; is_upload_permitted = false; is_retired = false;
        has_other_input = false;
        has_queued_response = false; has_queued_acknowledgment = false; queued_deletions = 0
     fi;

     CHECK(P2, durable.state != SUCCEEDED || EXISTS(durable.result));
     CHECK(NO_JOB_LOST, durable.state != ACCEPTED || EXISTS(INPUT(durable.admission)));
     CHECK(NO_JOB_LOST, RANK(durable.state) >= RANK(seen_state));
     CHECK(P4, !is_generation_acknowledged || durable.state != ACCEPTED);
     CHECK(USAGE, durable.usage_count == (RANK(durable.state) >= 2 -> 1 : 0))
     }
  od
}
