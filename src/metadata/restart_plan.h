// The choice of the members that restart a metadata cluster that has no quorum.
#pragma once

#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/metadata.pb.h"
#include "metadata/member_health.h"

namespace keylease::metadata {

inline constexpr char kReplacementAdvice[] =
    "if a machine is lost for good, start a replacement with its host name and an empty data "
    "directory, which loses nothing";

// The greater value is that of the more recent log.
inline std::pair<uint64_t, uint64_t> GetRecency(const v1::MemberState& member) {
  return {member.log().last_term(), member.log().last_index()};
}

// Returns the members that have a log, the most recent first. Ties are in order of name.
std::vector<v1::MemberState> RankByLog(std::vector<v1::MemberState> members);

// A confirmed write is on two of three disks, or on three of five. If at most one disk is old,
// empty or damaged, the most recent of three logs, or of any four of five, therefore holds every
// confirmed write, and the plan makes it win the election. `members` are stopped, and
// `absent_count` others have not responded. Supervisors may then make different plans, so a member
// starts only if its log is as recent as any other, and UNAVAILABLE means that more members must
// copy that log. The result does not depend on the order of `members`, so each supervisor computes
// the same plan. The member that has failed to start most often is left out if the others suffice,
// and if its log adds nothing. Otherwise it tries again, since no number of failures proves a bad
// disk. If only a retained log has every confirmed write, its member starts as a sole voter, and so
// does one whose only possible partner has a faulty disk or is cut off from it.
// tests/models/metadata_restart.pml checks the protocol. Returns FAILED_PRECONDITION, with the
// remedy, if no restart is known to be safe.
absl::StatusOr<v1::RestartPlan> PlanRestart(const std::vector<v1::MemberState>& members,
                                            int absent_count = 0);

}  // namespace keylease::metadata
