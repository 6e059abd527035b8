#include "metadata/restart_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/status.h"

namespace keylease::metadata {
namespace {

constexpr uint32_t kMaxFailedStartCount = 3;
// etcd writes only the initial membership in this term. Its first leader has a later one.
constexpr uint64_t kBootstrapTerm = 1;

v1::RestartPlan MakePlan(v1::RestartPlan::Mode mode, const std::vector<v1::MemberState>& members) {
  v1::RestartPlan plan;
  plan.set_mode(mode);
  for (const v1::MemberState& member : members) {
    (*plan.mutable_stop_tokens())[member.name()] = member.stop_token();
    if (mode == v1::RestartPlan::BOOTSTRAP && member.bootstrap_permitted()) {
      plan.set_cluster_token(std::max(plan.cluster_token(), EncodeHex(member.stop_token())));
    }
  }
  return plan;
}

std::vector<v1::MemberState> SelectMembers(std::vector<v1::MemberState> members,
                                           const google::protobuf::RepeatedField<uint64_t>& ids) {
  std::erase_if(members, [&](const v1::MemberState& member) {
    return !absl::c_linear_search(ids, member.log().member_id());
  });
  return members;
}

// Whether another voter's log is at least as recent as that of `member`.
bool IsLogRedundant(const v1::MemberState& member, const std::vector<v1::MemberState>& members) {
  return absl::c_any_of(SelectMembers(members, member.log().voter_ids()), [&](const auto& other) {
    return other.name() != member.name() &&
           std::pair(other.log().last_term(), other.log().last_index()) >=
               std::pair(member.log().last_term(), member.log().last_index());
  });
}

absl::StatusOr<v1::RestartPlan> PlanRestartFromLogs(const std::vector<v1::MemberState>& members) {
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  const bool may_bootstrap =
      absl::c_any_of(members, [](const auto& member) { return member.bootstrap_permitted(); });
  if (ranked.empty()) {
    if (may_bootstrap) return MakePlan(v1::RestartPlan::BOOTSTRAP, members);
    return MakeError(ErrorCode::kFailedPrecondition,
                     "no metadata node has a usable log: restore their data directories, or run "
                     "`keylease cluster init` if the cluster is new");
  }
  const v1::LogSummary& newest = ranked.front().log();
  const std::vector<v1::MemberState> voters = SelectMembers(ranked, newest.voter_ids());
  const size_t voter_count = newest.voter_ids().size();
  if (voters.empty() || voters.size() + 1 < voter_count) {
    if (may_bootstrap && newest.last_term() <= kBootstrapTerm) {
      return MakePlan(v1::RestartPlan::BOOTSTRAP, members);
    }
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("only {} of {} voters have a usable log, so confirmed writes may "
                                 "be missing: restore a data directory, or run `keylease cluster "
                                 "recover-metadata`",
                                 voters.size(), voter_count));
  }
  // A write before the eviction may be on the evicted member's disk and on one that is now old.
  const v1::LogSummary& best = voters.front().log();
  if (newest.is_evicted() && std::pair(best.last_term(), best.last_index()) <
                                 std::pair(newest.last_term(), newest.last_index())) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("only {}, which a spare was replacing, has the most recent log, so "
                    "confirmed writes may be missing: run `keylease cluster recover-metadata`",
                    ranked.front().name()));
  }
  // The election uses the committed membership, and later commits use the last one.
  const std::vector<v1::MemberState> electors = SelectMembers(voters, newest.committed_voter_ids());
  if (electors.size() >= 2 && electors[0].name() == voters[0].name()) {
    return MakePlan(v1::RestartPlan::RESUME, {electors[0], electors[1]});
  }
  return MakePlan(v1::RestartPlan::SOLE_VOTER, {voters[0]});
}

}  // namespace

bool IsFailingToStart(const v1::MemberState& member) {
  return member.is_directory_suspect() || member.failed_start_count() >= kMaxFailedStartCount;
}

std::vector<v1::MemberState> RankByLog(std::vector<v1::MemberState> members) {
  std::erase_if(members, [](const v1::MemberState& member) { return !member.has_log(); });
  std::sort(members.begin(), members.end(), [](const auto& left, const auto& right) {
    return std::tuple(right.log().last_term(), right.log().last_index(), left.name()) <
           std::tuple(left.log().last_term(), left.log().last_index(), right.name());
  });
  return members;
}

absl::StatusOr<v1::RestartPlan> PlanRestart(const std::vector<v1::MemberState>& members) {
  std::vector<v1::MemberState> ranked = RankByLog(members);
  v1::MemberState* omitted = nullptr;
  for (v1::MemberState& member : ranked) {
    if (IsFailingToStart(member) && IsLogRedundant(member, ranked) &&
        (omitted == nullptr || member.failed_start_count() >= omitted->failed_start_count())) {
      omitted = &member;
    }
  }
  if (omitted != nullptr && ranked.size() > 1) {
    omitted->clear_log();
    if (auto plan = PlanRestartFromLogs(ranked); plan.ok()) return plan;
  }
  return PlanRestartFromLogs(members);
}

}  // namespace keylease::metadata
