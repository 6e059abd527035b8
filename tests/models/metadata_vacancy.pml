/* Five metadata nodes that rejoin while a vacancy expires (src/metadata/roster.h).
 *
 * An entry commits at once on any majority of the voters. The logs are ranked by their last entry,
 * and each has the voters as of that entry. A joiner may crash or stall for ever at any step, as on a
 * faulty disk, and the leader may expire any vacancy, even one that makes progress. A removal,
 * addition or promotion that was requested may apply at any later time.
 *
 * Every state is checked for a power loss after which any one node is absent, and node 2 has an old
 * or empty disk.
 *
 * -DMISTAKE=NAME plants one mistake. */

/* A bit mask of the nodes that rejoin. */
#ifndef JOINING_NODES
#define JOINING_NODES 17
#endif
/* With 0, only the membership is checked. */
#ifndef HAS_LOGS
#define HAS_LOGS 1
#endif

#define UNRECORDED_EXPIRY 1
#define END_BEFORE_REMOVAL 2
#define NO_VOTER_CHECK 3
#define RESTART_OF_THREE_VOTERS 4
#define STRAY_LEARNER_STAYS 5
#ifndef MISTAKE
#define MISTAKE 0
#endif

#define NO_WRITE_LOST 1
#define THREE_VOTERS 2
/* A node whose claim stands is not kept out by a learner that was there before. */
#define NO_BLOCKING_LEARNER 3
/* Not promises: their counterexamples show that those states are reachable. */
#define NO_REJOIN_BESIDE_EMPTY_SLOT 4
#define NO_RESTART_OF_THREE_VOTERS 5
#ifndef PROPERTY
#define PROPERTY 0
#endif
#define check_property(name, condition) \
  assert(!(PROPERTY == name || (PROPERTY == 0 && name <= NO_BLOCKING_LEARNER)) || (condition))

#define BIT(n) (1 << (n))
#define count_nodes(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define BAD_NODE 2
/* The index of the old copy of that node's log. */
#define OLD_LOG 5

/* All are bit masks by node. */
byte voters = 31, learners, pending_removals, pending_promotions;
byte vacant_slot, joiner, evicted_members;

#define IDLE 0
#define CLAIMED 1
#define ADDED 2
#define RECORDED 3
#define ERASED 4
/* Only the node that wrote the roster last can continue. */
byte claimant, claimant_step;

typedef Log {
  /* Zero for no log. */
  byte rank;
  byte voter_count;
  /* The voters whose disk still has the identifier that this log lists. */
  byte voters;
  bit has_write;
}
Log logs[6];

/* Zero between steps. */
byte node, index, other, receivers, newest, electors, bad_log;
byte ranks[6];

#define OWN BIT(node)

inline commit_entry(next_voters, is_write) {
#if HAS_LOGS
  /* A node that changes its slot runs no etcd until it has erased its log. */
  other = voters & ~(claimant_step == ERASED -> 0 : claimant);
  select(receivers : 0 .. 31);
  receivers = (2 * count_nodes(receivers & other) > count_nodes(voters) -> receivers & other : other);
  d_step {
    for (index : 0 .. 5) {
      if
      :: receivers & BIT(index) ->
         logs[index].rank = 7; logs[index].voters = next_voters; logs[index].has_write = true;
         logs[index].voter_count = count_nodes(next_voters)
      :: else -> logs[index].has_write = logs[index].has_write && !(is_write)
      fi
    }
    for (index : 0 .. 5) {
      ranks[index] = 0;
      for (other : 0 .. 5) { ranks[index] = ranks[index] + (logs[other].rank < logs[index].rank) }
      ranks[index] = (logs[index].rank == 0 -> 0 : ranks[index] + 1)
    }
    for (index : 0 .. 5) { logs[index].rank = ranks[index]; ranks[index] = 0 }
    skip
  }
#endif
  voters = next_voters
}

inline write_roster() {
  commit_entry(voters, false); claimant = 0; claimant_step = IDLE
}

#define DISK(n) logs[(n == BAD_NODE -> bad_log : n)]
#define is_compared(n) (n != node && !(n == BAD_NODE && bad_log == 0))

/* PlanRestartWithAbsentMember, with `node` absent, after the others have copied the newest log. */
inline check_restart() {
  newest = (node == 1 -> 3 : 1);
  for (index : 0 .. 4) { newest = (is_compared(index) && DISK(index).rank > DISK(newest).rank -> index : newest) }
  electors = DISK(newest).voters & ~OWN & ~(bad_log == 0 -> BIT(BAD_NODE) : 0);
  /* Three voters restart only if each of them has a log. */
  other = (count_nodes(electors) >= (MISTAKE == RESTART_OF_THREE_VOTERS -> 2 : 3));
  check_property(NO_WRITE_LOST, DISK(newest).has_write || !other);
  check_property(NO_RESTART_OF_THREE_VOTERS, DISK(newest).voter_count > 3 || !other)
}

init {
  d_step {
    for (index : 0 .. 5) { logs[index].rank = 1; logs[index].voter_count = 5; logs[index].voters = 31; logs[index].has_write = true }
    index = 0
  }
  do
  :: atomic {
       select(node : 0 .. 4);
       if
       :: (JOINING_NODES & OWN) && (vacant_slot == 0 || vacant_slot == OWN) &&
          (count_nodes(voters & ~OWN) >= 3 || !(voters & OWN) || MISTAKE == NO_VOTER_CHECK) ->
          claimant = OWN; claimant_step = IDLE; write_roster();
          evicted_members = (voters & OWN) | (learners & (MISTAKE == STRAY_LEARNER_STAYS -> OWN : 31));
          pending_removals = pending_removals | evicted_members;
          check_property(NO_BLOCKING_LEARNER, (learners & ~evicted_members) == 0);
          vacant_slot = OWN; joiner = 0; claimant = OWN; claimant_step = CLAIMED
       :: (JOINING_NODES & OWN) && learners == 0 && !(voters & OWN) ->  /* Its caller may have given up. */
          commit_entry(voters, false); learners = OWN;
          claimant_step = (claimant == OWN && claimant_step == CLAIMED && evicted_members == 0 -> ADDED : claimant_step)
       :: claimant == OWN && claimant_step == ADDED ->
          write_roster(); joiner = learners & OWN; claimant = OWN; claimant_step = RECORDED
       :: claimant == OWN && claimant_step == RECORDED ->
          logs[node].rank = 0; logs[node].voter_count = 0; logs[node].voters = 0; logs[node].has_write = false;
          for (index : 0 .. 5) { logs[index].voters = logs[index].voters & ~OWN }
          claimant_step = ERASED; pending_promotions = joiner
       :: pending_promotions & OWN ->
          commit_entry(voters | OWN, false); learners = 0; pending_promotions = 0
       :: pending_removals & OWN ->
          commit_entry(voters & ~OWN, false); learners = learners & ~OWN; joiner = joiner & ~OWN;
          pending_removals = pending_removals & ~OWN; evicted_members = evicted_members & ~OWN;
          pending_promotions = pending_promotions & ~OWN
       :: joiner & voters & OWN -> write_roster(); vacant_slot = 0; joiner = 0
       /* The two steps of an expiry. */
       :: joiner & learners & OWN ->
          pending_removals = pending_removals | OWN;
          if
          :: MISTAKE == UNRECORDED_EXPIRY
          :: else -> write_roster(); evicted_members = evicted_members | OWN; joiner = 0
          fi
       :: vacant_slot == OWN && joiner == 0 && (evicted_members == 0 || MISTAKE == END_BEFORE_REMOVAL) ->
          write_roster(); vacant_slot = 0; evicted_members = 0
       :: HAS_LOGS && node == 0 -> commit_entry(voters, true)
       :: HAS_LOGS && node == BAD_NODE ->
          logs[OLD_LOG].rank = logs[node].rank; logs[OLD_LOG].voter_count = logs[node].voter_count;
          logs[OLD_LOG].voters = logs[node].voters; logs[OLD_LOG].has_write = logs[node].has_write
       :: skip
       fi;
       d_step {
         check_property(THREE_VOTERS, count_nodes(voters) >= 3);
         check_property(NO_REJOIN_BESIDE_EMPTY_SLOT, count_nodes(voters) > 3);
         for (node : 0 .. (HAS_LOGS -> 4 : 0)) {
           bad_log = 0; check_restart(); bad_log = OLD_LOG; check_restart()
         }
         node = 0; index = 0; other = 0; receivers = 0; newest = 0; electors = 0; bad_log = 0
       }
     }
  od
}
