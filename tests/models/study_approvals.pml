/* The approvals of a consortium's holders (src/client/studies/holder.cc and history.h).
 *
 * The operator and the aggregator are dishonest: they choose every history entry, with its round,
 * members and ancestors, and show the entries to each holder in any order. THRESHOLD - 1 holders
 * approve everything. An honest holder may crash at any step, or be restored from a backup of its
 * keys, which lacks its log. No holder passes --allow-overlap.
 *
 * An honest holder's decisions depend only on its own log, so the holders run one after another, and
 * only the count of each entry's approvals remains of a finished one.
 *
 * -DMISTAKE=NAME plants one mistake, and -DPROPERTY=NAME checks only one property. */

#ifndef HOLDER_COUNT
#define HOLDER_COUNT 7
#endif
#ifndef THRESHOLD
#define THRESHOLD 3
#endif
/* -DFORKED replaces the free choice of entries by one history of seven, in which three holders can
 * approve two sets each before they see the others' entries. */
#ifdef FORKED
#define ENTRY_COUNT 7
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 3
#endif

#define SMALL_QUORUM 1
/* Two quorums share an honest holder, but a subkey may have no honest approver. */
#define INTERSECTION_QUORUM 2
#define NO_SET_CHECK 3
#define NO_ORDER_CHECK 4
/* Compares the new set with each earlier one by itself. */
#define PAIRWISE_OVERLAP 5
/* Skips the overlap check for the members of any ancestor, and not only of an approved entry. */
#define COVERED_BY_ANCESTOR 6
#define SIGN_BEFORE_LOG 7
#define NO_LOG_ID 8
/* Skips the overlap check for approved members, whatever the new ancestors are. */
#define COVERED_UNDER_ANY_HISTORY 9
#ifndef MISTAKE
#define MISTAKE 0
#endif

/* No round is released for two sets. */
#define ONE_SET 1
/* No combination of released totals is the total of fewer than MIN_MEMBERS members. */
#define NO_SMALL_GROUP 2
/* Whichever THRESHOLD - 1 holders lack a subkey, an honest approver has it. */
#define HONEST_SHARE 3
/* Its violation shows that the rules allow progress. */
#define NOT_ALL_RELEASED 4
#ifdef PROPERTY
#define CHECKS(property) (PROPERTY == property)
#else
#define CHECKS(property) (property != NOT_ALL_RELEASED)
#endif

#define MIN_QUORUM ((HOLDER_COUNT + THRESHOLD + 1) / 2)
#if MISTAKE == SMALL_QUORUM
#define QUORUM (MIN_QUORUM - 1)
#elif MISTAKE == INTERSECTION_QUORUM || MIN_QUORUM >= 2 * THRESHOLD - 1
#define QUORUM MIN_QUORUM
#else
#define QUORUM (2 * THRESHOLD - 1)
#endif
#define HONEST_COUNT (HOLDER_COUNT - (THRESHOLD - 1))
#define HONEST_QUORUM (QUORUM - (THRESHOLD - 1))

/* A set of members, or of entries, has one bit for each. */
#define HAS(set, index) ((set) >> (index) & 1)
#define MEMBER_COUNT 5
#define MIN_MEMBERS 2
#define GROUP_A 3
#define GROUP_B 12
#define VICTIM 16
#define IS_SINGLETON(set) ((set) != 0 && ((set) & ((set) - 1)) == 0)

byte members[ENTRY_COUNT];
byte round[ENTRY_COUNT];
byte ancestors[ENTRY_COUNT];
/* Of the honest holders that have finished, up to HONEST_QUORUM. */
byte approval_count[ENTRY_COUNT];

/* Of the running holder. */
byte holder;
byte logged;
byte sent;
bool has_original_log = true;

hidden byte i, j, member, group, entries, released, accepted, is_accepted, is_exempt;
hidden byte is_exposed, is_allowed, is_covered;

/* Groups the members by which of `entries` contain them. */
inline find_small_group() {
  is_exposed = false;
  for (member : 0 .. MEMBER_COUNT - 1) {
    group = (1 << MEMBER_COUNT) - 1;
    is_covered = false;
    for (j : 0 .. ENTRY_COUNT - 1) {
      if
      :: HAS(entries, j) && HAS(members[j], member) -> group = group & members[j]; is_covered = true
      :: HAS(entries, j) && !HAS(members[j], member) -> group = group & (255 - members[j])
      :: else
      fi
    }
    is_exposed = is_exposed || (is_covered && IS_SINGLETON(group))
  }
}

inline check_entry(entry) {
  entries = ancestors[entry] | 1 << entry;
  find_small_group();
#if MISTAKE == PAIRWISE_OVERLAP
  is_exposed = false;
  for (i : 0 .. ENTRY_COUNT - 1) {
    is_exposed = is_exposed || (HAS(entries, i) && IS_SINGLETON(members[i] ^ members[entry]))
  }
#endif
  accepted = logged;
  is_exempt = false;
  is_allowed = has_original_log || MISTAKE == NO_LOG_ID;
  for (i : 0 .. ENTRY_COUNT - 1) {
    if
    :: HAS(logged, i) && i != entry ->
      is_allowed = is_allowed &&
        (MISTAKE == NO_SET_CHECK || round[i] != round[entry] || members[i] == members[entry]) &&
        (MISTAKE == NO_ORDER_CHECK || HAS(ancestors[entry], i) || HAS(ancestors[i], entry))
    :: else
    fi;
    accepted = accepted | HAS(logged, i) * ancestors[i];
    is_exempt = is_exempt || (members[i] == members[entry] &&
      (HAS(logged, i) || (MISTAKE == COVERED_BY_ANCESTOR && HAS(ancestors[entry], i))))
  }
#if MISTAKE != COVERED_UNDER_ANY_HISTORY && MISTAKE != COVERED_BY_ANCESTOR
  for (i : 0 .. ENTRY_COUNT - 1) {
    is_accepted = !HAS(ancestors[entry], i);
    for (j : 0 .. ENTRY_COUNT - 1) {
      is_accepted = is_accepted || (HAS(accepted, j) && members[j] == members[i])
    }
    is_exempt = is_exempt && is_accepted
  }
#endif
  is_allowed = is_allowed && (!is_exposed || is_exempt)
}

inline finish_holder() {
  released = 0;
  for (i : 0 .. ENTRY_COUNT - 1) {
    approval_count[i] = approval_count[i] + (HAS(sent, i) && approval_count[i] < HONEST_QUORUM);
    released = released | (approval_count[i] == HONEST_QUORUM) << i
  }
  for (i : 0 .. ENTRY_COUNT - 1) {
    assert(!CHECKS(HONEST_SHARE) || !HAS(released, i) || approval_count[i] >= THRESHOLD);
    for (j : 0 .. ENTRY_COUNT - 1) {
      assert(!CHECKS(ONE_SET) || !HAS(released, i) || !HAS(released, j) || round[i] != round[j] ||
             members[i] == members[j])
    }
  }
  entries = released;
  find_small_group();
  assert(!CHECKS(NO_SMALL_GROUP) || !is_exposed);
  assert(!CHECKS(NOT_ALL_RELEASED) || released != (1 << ENTRY_COUNT) - 1 || members[0] == members[1]);
  holder++;
  logged = 0;
  sent = 0;
  has_original_log = true
}

init {
  byte entry, other;
  bool is_logged, is_sent;
  atomic {
#ifdef FORKED
    members[0] = GROUP_A | GROUP_B | VICTIM;
    for (entry : 1 .. 6) {
      round[entry] = 2 - entry % 2;
      members[entry] = (entry % 2 == 1 -> GROUP_B : GROUP_A)
    }
    ancestors[1] = 1;
    ancestors[2] = 1;
    ancestors[4] = 8;
    ancestors[5] = 31;
    ancestors[6] = 63;
#else
    for (entry : 0 .. ENTRY_COUNT - 1) {
      if
      :: members[entry] = GROUP_A | VICTIM
      :: members[entry] = GROUP_B
      :: members[entry] = GROUP_A | GROUP_B
      :: members[entry] = GROUP_A | GROUP_B | VICTIM
      fi;
      /* A round of its own, or that of the first entry. */
      if
      :: round[entry] = entry
      :: round[entry] = 0
      fi;
      /* An entry names its parents by digest, so it has their ancestors, and there is no cycle. */
      for (other : 0 .. entry - 1) {
        if
        :: ancestors[entry] = ancestors[entry] | ancestors[other] | 1 << other
        :: skip
        fi
      }
    }
#endif
    entry = 0;
    other = 0
  }
  do
  :: atomic {
      holder < HONEST_COUNT;
      select (entry : 0 .. ENTRY_COUNT - 1);
      /* A crash may separate the two writes. */
      if
      :: is_logged = true; is_sent = true
      :: is_logged = MISTAKE != SIGN_BEFORE_LOG; is_sent = !is_logged
      fi;
      d_step {
        check_entry(entry);
        logged = logged | (is_allowed && is_logged) << entry;
        sent = sent | (is_allowed && is_sent) << entry;
        entry = 0;
        is_logged = false;
        is_sent = false
      }
    }
  :: d_step { holder < HONEST_COUNT; logged = 0; has_original_log = false }
  :: d_step { holder < HONEST_COUNT; finish_holder() }
  :: holder == HONEST_COUNT -> break
  od
}
