/* The restart of stopped metadata nodes beside faulty disks (src/metadata/restart_planner.h).
 *
 * One write was confirmed on a majority, and one of those disks may since have become old or empty.
 * A disk may become unwritable (full, read-only or hung), slow or healthy at any step, and its log
 * stays intact, although a read of it may fail or time out. A supervisor may crash, which resets its
 * count of failed starts, or pause at any step. One may know that a majority of the others had the
 * write while its etcd was stopped. Only then does it publish an unreadable log as missing. (After
 * 30 s of I/O errors it does too, and that disk is then the one that is old or empty.)
 * A plan is computed from the states at one instant, which two reads of the stop tokens prove.
 * With five nodes, any one peer may be missing from it.
 *
 * PROGRESS is bounded: once the faults stop changing, with one faulty disk, the supervisors take
 * their steps in turn, and a majority of healthy nodes must run after ROUND_COUNT rounds.
 *
 * -DMISTAKE=NAME plants one mistake. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
/* Bit masks of the nodes whose disk may be faulty, and of those whose steps interleave. The others
 * start in the same step as they choose a plan. */
#ifndef FAULTY_NODES
#define FAULTY_NODES 7
#endif
#ifndef PAUSED_NODES
#define PAUSED_NODES 7
#endif
#define ROUND_COUNT 40

#define NO_OMITTED_TOKEN_CHECK 1
#define UNWRITABLE_LOG_IGNORED 2
#define UNCOUNTED_FAILURE 3
#define NO_COPY 4
#define SLOW_VOTER_STAYS 5
#define STARTING_PEER_NOT_COUNTED 6
#define TIMEOUT_COUNTS_AS_EMPTY 7
#define UNREADABLE_LOG_NOT_CONFIRMED 8
#ifndef MISTAKE
#define MISTAKE 0
#endif

#define NO_WRITE_LOST 1
#define PROGRESS 2
#ifndef PROPERTY
#define PROPERTY 0
#endif
#define check_property(name, condition) assert((PROPERTY != 0 && PROPERTY != name) || (condition))

#define BIT(n) (1 << (n))
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define QUORUM (NODE_COUNT / 2 + 1)
#define count_nodes(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define get_first_node(m) ((m) & -(m))

/* All are bit masks by node. A current log has the write. */
byte logs = ALL_NODES, current_logs;
byte unwritable_disks, slow_disks;
/* The nodes that know their log to be superseded, and those of them whose token comes with no log. */
byte superseded_logs, unreadable_logs;
byte starting_nodes, running_nodes, tokens, failing_nodes;

#define IDLE 0
#define PLANNED 1
#define WITHDRAWN 2
typedef Supervisor {
  byte step;
  /* The members of its plan whose token is unchanged. */
  byte members;
  /* A mask of the members whose token it confirms before the start. */
  byte omitted_node;
  bit has_omitted_token;
}
Supervisor supervisors[NODE_COUNT];

/* Zero between steps. */
byte node, index, absent_node, candidates, chosen, omitted, round;

#define SELF supervisors[node]
#define OWN BIT(node)
#define faulty_disks (unwritable_disks | slow_disks)

inline withdraw_token() {
  tokens = tokens & ~OWN; unreadable_logs = unreadable_logs & ~OWN;
  for (index : 0 .. NODE_COUNT - 1) {
    supervisors[index].members = supervisors[index].members & ~OWN;
    supervisors[index].has_omitted_token = supervisors[index].has_omitted_token && !(supervisors[index].omitted_node & OWN)
  }
  skip
}

inline stop_node() {
  running_nodes = running_nodes & ~OWN; starting_nodes = starting_nodes & ~OWN;
  SELF.step = IDLE; SELF.members = 0; SELF.omitted_node = 0; SELF.has_omitted_token = false
}

/* The most recent logs of `candidates`, with ties in order of name. */
inline choose_members() {
  chosen = candidates & current_logs;
  do
  :: NODE_COUNT == 3 && count_nodes(chosen) > QUORUM -> chosen = 3
  :: absent_node == 0 && count_nodes(chosen) < QUORUM && (candidates & ~chosen) -> chosen = chosen | get_first_node(candidates & ~chosen)
  :: else -> break
  od;
  /* Without a current log among them, the old ones are the most recent. */
  chosen = (absent_node != 0 && chosen == 0 -> candidates : chosen);
  chosen = (count_nodes(chosen) >= QUORUM -> chosen : 0)
}

inline plan_restart() {
  candidates = logs & ~unreadable_logs & ~absent_node & (MISTAKE == UNWRITABLE_LOG_IGNORED -> ~failing_nodes : ALL_NODES);
  /* A log that adds something is never omitted. */
  omitted = failing_nodes & candidates & (count_nodes(candidates & current_logs) == 1 -> ~current_logs : ALL_NODES);
  omitted = get_first_node(omitted);
  candidates = candidates & ~omitted;
  choose_members();
  if
  :: chosen == 0 && omitted != 0 -> candidates = candidates | omitted; omitted = 0; choose_members()
  :: else
  fi;
  omitted = omitted | (MISTAKE == UNREADABLE_LOG_NOT_CONFIRMED -> 0 : unreadable_logs & ~absent_node);
  omitted = (NODE_COUNT == 5 && (chosen & ~current_logs) == 0 -> 0 : omitted);
  if
  :: chosen & OWN -> SELF.step = PLANNED; SELF.members = chosen; SELF.omitted_node = omitted; SELF.has_omitted_token = true
  :: else
  fi
}

inline count_failure() {
  failing_nodes = failing_nodes | (MISTAKE == UNCOUNTED_FAILURE -> 0 : OWN)
}

inline run_start_step() {
  if
  :: SELF.step == PLANNED -> withdraw_token(); starting_nodes = starting_nodes | OWN; SELF.step = WITHDRAWN
  :: SELF.step == WITHDRAWN ->
     if
     :: unwritable_disks & OWN -> count_failure(); stop_node()
     :: !(unwritable_disks & OWN) && !SELF.has_omitted_token && MISTAKE != NO_OMITTED_TOKEN_CHECK -> stop_node()
     :: else -> running_nodes = running_nodes | OWN; superseded_logs = superseded_logs & ~OWN; SELF.step = IDLE
     fi
  :: else
  fi
}

#define is_plan_for_self(n) (n < NODE_COUNT && (running_nodes & BIT(n)) && (supervisors[n % NODE_COUNT].members & OWN))
#define follow_plan(n) SELF.step = PLANNED; SELF.members = supervisors[n % NODE_COUNT].members; \
  SELF.omitted_node = supervisors[n % NODE_COUNT].omitted_node; SELF.has_omitted_token = supervisors[n % NODE_COUNT].has_omitted_token
#define needs_copy (MISTAKE != NO_COPY && (logs & OWN) && !((current_logs | faulty_disks | unreadable_logs) & OWN) && \
  (current_logs & tokens & ~unreadable_logs & ~absent_node & (absent_node -> ALL_NODES : failing_nodes)))

/* One round of a supervisor's loop. `may_skip_copy` models a copy that fails. */
inline run_supervisor_step(may_skip_copy) {
  if
  :: SELF.step != IDLE -> run_start_step()
  :: SELF.step == IDLE && (running_nodes & OWN) ->
     if
     :: (unwritable_disks & OWN) ||
        ((slow_disks & OWN) && MISTAKE != SLOW_VOTER_STAYS && count_nodes(running_nodes & ~OWN) < QUORUM) ->
        count_failure(); stop_node()
     :: else ->
        if
        :: count_nodes(running_nodes | SELF.members | (MISTAKE == STARTING_PEER_NOT_COUNTED -> 0 : starting_nodes)) < QUORUM -> stop_node()
        :: else
        fi
     fi
  :: SELF.step == IDLE && !((running_nodes | tokens) & OWN) ->
     tokens = tokens | OWN;
     if
     :: unwritable_disks & OWN -> count_failure()
     :: else
     fi
  :: else ->
     if
     :: is_plan_for_self(0) -> follow_plan(0)
     :: is_plan_for_self(1) -> follow_plan(1)
     :: is_plan_for_self(2) -> follow_plan(2)
     :: is_plan_for_self(3) -> follow_plan(3)
     :: is_plan_for_self(4) -> follow_plan(4)
     :: else ->
        if
        :: needs_copy -> withdraw_token(); current_logs = current_logs | OWN
        :: (may_skip_copy || !needs_copy) && (tokens | absent_node) == ALL_NODES -> plan_restart()
        :: else
        fi
     fi;
     if
     :: !(PAUSED_NODES & OWN) -> run_start_step(); run_start_step()
     :: else
     fi
  fi
}

/* The log is unknown, so the node publishes a token only if the log is superseded. */
inline time_out_log_read() {
  withdraw_token();
  if
  :: (superseded_logs & OWN) || MISTAKE == TIMEOUT_COUNTS_AS_EMPTY -> tokens = tokens | OWN; unreadable_logs = unreadable_logs | OWN
  :: else
  fi
}

inline finish_step() {
  /* The absent member of five may have been running all along. */
  check_property(NO_WRITE_LOST, count_nodes(running_nodes & ~current_logs) < QUORUM);
  node = 0; index = 0; absent_node = 0; candidates = 0; chosen = 0; omitted = 0; round = 0
}

init {
  atomic {
    select(index : 0 .. 31); current_logs = index & ALL_NODES;
    select(node : 0 .. NODE_COUNT);
    if
    :: count_nodes(current_logs) < QUORUM -> current_logs = ALL_NODES
    :: else
    fi;
    select(index : 0 .. NODE_COUNT - 1);
    superseded_logs = (count_nodes(current_logs & ~BIT(index)) >= QUORUM -> BIT(index) & FAULTY_NODES : 0);
    current_logs = current_logs & ~OWN;
    if
    :: logs = logs & ~OWN
    :: NODE_COUNT == 5 && node < NODE_COUNT -> running_nodes = get_first_node(ALL_NODES & ~current_logs & ~superseded_logs & ~OWN)
    :: skip
    fi;
    finish_step()
  }
  do
  :: atomic {
       select(node : 0 .. NODE_COUNT - 1);
       if
       :: run_supervisor_step(true)
       :: NODE_COUNT == 5 -> select(index : 0 .. 4); absent_node = BIT(index) & ~OWN; run_supervisor_step(true)
       :: withdraw_token(); stop_node(); failing_nodes = failing_nodes & ~OWN; superseded_logs = superseded_logs & ~OWN
       :: unreadable_logs & OWN -> withdraw_token()
       :: FAULTY_NODES & OWN -> unwritable_disks = OWN; slow_disks = 0
       :: FAULTY_NODES & OWN -> slow_disks = OWN; unwritable_disks = 0
       :: slow_disks = 0; unwritable_disks = 0
       :: (unwritable_disks & OWN) && !(running_nodes & OWN) && SELF.step == IDLE -> time_out_log_read()
       fi;
       finish_step()
     }
  /* An empty disk beside a faulty one takes a sole voter, which spare_member.pml has. */
  :: d_step {
       logs == ALL_NODES && ((failing_nodes | unreadable_logs) & ~faulty_disks) == 0 ->
       for (round : 1 .. ROUND_COUNT * NODE_COUNT) {
         node = round % NODE_COUNT;
         /* A node joins a majority that works, and so gets its log. */
         if
         :: count_nodes(running_nodes & ~faulty_disks) >= QUORUM
         /* A start takes several rounds, and those of two nodes end in different ones. */
         :: else ->
            if
            :: SELF.step == WITHDRAWN && round / NODE_COUNT % NODE_COUNT != node
            :: else -> run_supervisor_step(false)
            fi
         fi
       }
       check_property(PROGRESS, count_nodes(running_nodes & ~faulty_disks) >= QUORUM)
     }
     break
  od
}
