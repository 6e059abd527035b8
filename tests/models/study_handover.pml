/* The handover of a generation's approvals to its successors (src/client/studies/holder.cc).
 *
 * The operator shows each holder one study and two succeeding rosters in any order, and a restore
 * may lose any message, so a successor learns only what its handovers have. THRESHOLD - 1 holders
 * approve the study, and hand over an empty log to both rosters. With -DALLOWS_OVERLAP, the new
 * holders accept the loss of one old holder, as `sync --allow-overlap` does for 2 of 3.
 *
 * -DMISTAKE=NAME plants one mistake, and -DPROPERTY=NAME checks only one property. */

#ifndef HOLDER_COUNT
#define HOLDER_COUNT 7
#endif
#ifndef THRESHOLD
#define THRESHOLD 3
#endif

#define NO_HANDOVER 1
#define TOO_FEW_HANDOVERS 2
#define APPROVAL_AFTER_HANDOVER 3
#define SECOND_HANDOVER 4
#ifndef MISTAKE
#define MISTAKE 0
#endif

/* No roster can confirm without the set of a study that has a quorum, now or later. */
#define KNOWN_SET 1
/* At most one roster can confirm. It does not hold for 2 of 3 with ALLOWS_OVERLAP. */
#define ONE_SUCCESSOR 2
#ifdef PROPERTY
#define CHECKS(property) (PROPERTY == property)
#else
#define CHECKS(property) true
#endif

#define MIN_QUORUM ((HOLDER_COUNT + THRESHOLD + 1) / 2)
#define QUORUM (MIN_QUORUM >= 2 * THRESHOLD - 1 -> MIN_QUORUM : 2 * THRESHOLD - 1)
#if MISTAKE == NO_HANDOVER
#define HANDOVER_COUNT 0
#elif MISTAKE == TOO_FEW_HANDOVERS || (defined(ALLOWS_OVERLAP) && MIN_QUORUM == HOLDER_COUNT)
#define HANDOVER_COUNT (MIN_QUORUM - 1)
#else
#define HANDOVER_COUNT MIN_QUORUM
#endif

/* These three include the dishonest holders. The last two are by roster. */
byte approval_count = THRESHOLD - 1;
byte handover_count[2] = THRESHOLD - 1;
byte empty_handover_count[2] = THRESHOLD - 1;

/* An honest holder's decisions depend only on its own log, so the holders run one after another. */
init {
  byte holder = THRESHOLD - 1, roster;
  bool has_approved, has_handed_over[2];
  do
  :: d_step {
      !has_approved &&
        (MISTAKE == APPROVAL_AFTER_HANDOVER || (!has_handed_over[0] && !has_handed_over[1]));
      has_approved = true;
      approval_count++
    }
  :: d_step {
      !has_handed_over[roster] && (MISTAKE == SECOND_HANDOVER || !has_handed_over[1 - roster]);
      has_handed_over[roster] = true;
      handover_count[roster]++;
      empty_handover_count[roster] = empty_handover_count[roster] + !has_approved
    }
  :: roster = 1 - roster
  :: d_step {
      holder < HOLDER_COUNT - 1;
      holder++;
      has_approved = false;
      has_handed_over[0] = false;
      has_handed_over[1] = false
    }
  :: assert(!CHECKS(KNOWN_SET) || approval_count < QUORUM ||
            empty_handover_count[roster] < HANDOVER_COUNT)
  :: assert(!CHECKS(ONE_SUCCESSOR) || handover_count[0] < HANDOVER_COUNT ||
            handover_count[1] < HANDOVER_COUNT)
  od
}
