/* One job identifier on the scheduler's links to two leaders, such as a deposed one and its successor
 * (src/coordinator/remote_scheduler_link.h and dispatcher.h). Each link delivers in order, after any
 * delay. A leader runs the job from a held input, stops or promotes that run, or adds a stored input.
 *
 * -DMISTAKE=NAME plants one mistake. */

#ifndef MAX_CALLS
#define MAX_CALLS 5
#endif

#define NO_CALL_COUNT 1
#define SHARED_HELD_JOB 2
#define HELD_JOINS_STORED 3
#define SILENT_EVICTION 4
#ifndef MISTAKE
#define MISTAKE 0
#endif

/* An input or a result is STORED, or else the number of the run that holds the input. */
#define STORED 0
#define CONFLICT 255

mtype = { ADD, REMOVE, REPLACE };
chan calls[2] = [MAX_CALLS] of { mtype, byte };
/* The result, and the count of received calls. */
chan completions[2] = [MAX_CALLS] of { byte, byte };

/* By leader. */
bool is_open[2], is_accepted[2], is_finished[2];
byte run_number[2], sent_count[2], call_number[2];

/* The scheduler. `first_input` is the input with which the job was added. */
byte received_count[2], first_input, current_input;
bool is_owner[2];
#define HAS_JOB (is_owner[0] || is_owner[1])

inline SendCall(caller, call_kind, call_input) {
  sent_count[caller]++;
  calls[caller] ! call_kind, call_input
}

inline AddJob(leader, job_input) {
  SendCall(leader, ADD, job_input);
  call_number[leader] = sent_count[leader];
  run_number[leader] = job_input;
  is_open[leader] = true
}

proctype Leader(byte link) {
  byte result, count;
  do
  :: atomic { !is_open[link] && !is_accepted[link] && sent_count[link] < MAX_CALLS ->
       result = 1 + link * MAX_CALLS + sent_count[link];
       AddJob(link, result);
       result = 0 }
  :: atomic { !is_open[link] && !is_finished[link] && sent_count[link] < MAX_CALLS ->
       is_accepted[link] = true;
       AddJob(link, STORED) }
  :: atomic { is_open[link] && !is_accepted[link] && sent_count[link] < MAX_CALLS ->
       if
       :: SendCall(link, REMOVE, 0); is_open[link] = false
       :: SendCall(link, REPLACE, 0); is_accepted[link] = true
       fi }
  :: atomic { completions[link] ? result, count ->
       if
       :: is_open[link] && (count >= call_number[link] || MISTAKE == NO_CALL_COUNT) ->
          is_open[link] = false;
          if
          /* Only a run is repeated. Any other job would fail. */
          :: result == CONFLICT -> assert(run_number[link] != STORED)
          /* The result is computed from this leader's input, and nobody deletes it. */
          :: else ->
             assert((result == STORED -> is_accepted[link] : result == run_number[link]));
             is_accepted[link] = true;
             is_finished[link] = true
          fi
       :: else -> skip
       fi;
       result = 0;
       count = 0 }
  od
}

inline CompleteJob(receiver, outcome) {
  if
  :: is_owner[receiver] -> completions[receiver] ! outcome, received_count[receiver]; is_owner[receiver] = false
  :: else -> skip
  fi
}

inline ReceiveAdd(sender, added_input) {
  if
  :: is_owner[1 - sender] && first_input != STORED && MISTAKE == SILENT_EVICTION ->
     is_owner[1 - sender] = false
  :: is_owner[1 - sender] && first_input != STORED && MISTAKE != SILENT_EVICTION &&
     MISTAKE != SHARED_HELD_JOB ->
     CompleteJob(1 - sender, CONFLICT)
  :: else -> skip
  fi;
  if
  :: !HAS_JOB -> first_input = added_input; current_input = added_input; is_owner[sender] = true
  :: HAS_JOB && added_input != STORED && MISTAKE != HELD_JOINS_STORED ->
     completions[sender] ! CONFLICT, received_count[sender]
  :: else -> is_owner[sender] = true
  fi
}

proctype Session(byte link) {
  mtype kind;
  byte input;
  do
  :: atomic { calls[link] ? kind, input ->
       received_count[link]++;
       if
       :: kind == ADD -> ReceiveAdd(link, input)
       :: kind == REMOVE -> is_owner[link] = false
       :: kind == REPLACE && is_owner[link] -> current_input = STORED
       :: else -> skip
       fi;
       kind = 0;
       input = 0 }
  od
}

init {
  byte result;
  atomic { run Leader(0); run Leader(1); run Session(0); run Session(1) };
  do
  /* A task that was dispatched before the replacement still has the held input. */
  :: atomic { HAS_JOB ->
       if
       :: result = first_input
       :: result = current_input
       fi;
       CompleteJob(0, result);
       CompleteJob(1, result);
       result = 0 }
  /* No leader waits for a job that the scheduler has forgotten. */
  :: assert(!is_open[0] || is_owner[0] || len(calls[0]) + len(completions[0]) > 0)
  od
}
