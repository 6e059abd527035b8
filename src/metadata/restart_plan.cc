#include "metadata/restart_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/status.h"
#include "metadata/etcd_member.h"

namespace keylease::metadata {
namespace {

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

// Whether another voter's log is at least as recent as that of `member`. An old or truncated log
// may list no present voter, so those of the most recent log count too.
bool IsLogRedundant(const v1::MemberState& member, const std::vector<v1::MemberState>& ranked) {
  google::protobuf::RepeatedField<uint64_t> voter_ids = member.log().voter_ids();
  voter_ids.MergeFrom(ranked.front().log().voter_ids());
  return absl::c_any_of(SelectMembers(ranked, voter_ids), [&](const auto& other) {
    return other.name() != member.name() && GetRecency(other) >= GetRecency(member);
  });
}

size_t GetQuorumSize(size_t voter_count) { return voter_count / 2 + 1; }

// Whether `ranked` has a log for each of `ids`.
bool HasEveryLog(const std::vector<v1::MemberState>& ranked,
                 const google::protobuf::RepeatedField<uint64_t>& ids) {
  return std::ssize(SelectMembers(ranked, ids)) == ids.size();
}

// Returns the most recent log. One with a lower commit index may know only a former membership to
// be committed. Three members then start a sole voter, and among five the highest index wins a tie.
const v1::LogSummary& FindNewestLog(const std::vector<v1::MemberState>& ranked,
                                    size_t member_count) {
  const v1::LogSummary* newest = &ranked.front().log();
  if (member_count <= kMinMemberCount) return *newest;
  for (const v1::MemberState& member : ranked) {
    if (GetRecency(member) == GetRecency(ranked.front()) &&
        member.log().commit_index() > newest->commit_index()) {
      newest = &member.log();
    }
  }
  return *newest;
}

// The election uses the committed membership, and later commits use the last one.
std::vector<v1::MemberState> SelectElectors(const std::vector<v1::MemberState>& ranked,
                                            const v1::LogSummary& newest) {
  return SelectMembers(SelectMembers(ranked, newest.voter_ids()), newest.committed_voter_ids());
}

// `electors` start, and the first of them has the most recent log of a voter.
v1::RestartPlan MakeResumePlan(const std::vector<v1::MemberState>& electors,
                               const std::vector<v1::MemberState>& members) {
  v1::RestartPlan plan = MakePlan(v1::RestartPlan::RESUME, electors);
  plan.set_voter_count(electors.front().log().voter_ids_size());
  if (members.size() <= kMinMemberCount) return plan;
  // An old disk may have forgotten its vote for an absent member, but another voter has that term.
  for (const v1::MemberState& member : members) {
    plan.set_min_term(std::max(plan.min_term(), member.log().current_term() + 1));
  }
  return plan;
}

absl::Status MakeMissingLogError(size_t log_count, size_t voter_count) {
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("only {} of {} voters have a usable log, so confirmed writes may be "
                               "missing: restore a data directory, or run `keylease cluster "
                               "recover-metadata`",
                               log_count, voter_count));
}

absl::StatusOr<v1::RestartPlan> PlanRestartOfAll(const std::vector<v1::MemberState>& members) {
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  const bool may_bootstrap =
      absl::c_any_of(members, [](const auto& member) { return member.bootstrap_permitted(); });
  if (ranked.empty()) {
    if (may_bootstrap) return MakePlan(v1::RestartPlan::BOOTSTRAP, members);
    return MakeError(ErrorCode::kFailedPrecondition,
                     "no metadata node has a usable log: restore their data directories, or run "
                     "`keylease cluster init` if the cluster is new");
  }
  const v1::LogSummary& newest = FindNewestLog(ranked, members.size());
  const std::vector<v1::MemberState> voters = SelectMembers(ranked, newest.voter_ids());
  const size_t voter_count = newest.voter_ids().size();
  if (voters.empty() || voters.size() < std::min(voter_count - 1, GetQuorumSize(voter_count))) {
    if (may_bootstrap && newest.last_term() <= kBootstrapTerm) {
      return MakePlan(v1::RestartPlan::BOOTSTRAP, members);
    }
    return MakeMissingLogError(voters.size(), voter_count);
  }
  // A write before the eviction may be on the evicted member's disk and on one that is now old.
  if (newest.is_evicted() && GetRecency(voters.front()) < GetRecency(ranked.front())) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("only {}, which a spare was replacing, has the most recent log, so "
                    "confirmed writes may be missing: run `keylease cluster recover-metadata`",
                    ranked.front().name()));
  }
  std::vector<v1::MemberState> electors = SelectElectors(ranked, newest);
  const size_t quorum_size = GetQuorumSize(
      std::max<size_t>({voter_count, static_cast<size_t>(newest.committed_voter_ids_size()), 2}));
  // A voter whose promotion is not committed is no elector, but one of those may have its log.
  if (electors.size() >= quorum_size &&
      (voter_count > kMinMemberCount ? GetRecency(electors[0]) == GetRecency(voters[0])
                                     : electors[0].name() == voters[0].name())) {
    // Each majority of those that start must contain the most recent log. While the promotion of a
    // fourth voter is not committed, three start, and two of them can elect a leader.
    if (GetQuorumSize(newest.committed_voter_ids_size()) < quorum_size && quorum_size > 2 &&
        GetRecency(electors[1]) < GetRecency(electors[0])) {
      return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("waiting for a second voter to copy the log of {}", electors[0].name()));
    }
    size_t count = quorum_size;
    while (members.size() > kMinMemberCount && count < electors.size() &&
           GetRecency(electors[count]) == GetRecency(electors[0])) {
      ++count;
    }
    electors.resize(count);
    return MakeResumePlan(electors, members);
  }
  // Without this member, four others could resume beside a sole voter.
  if (voter_count > kMinMemberCount) return MakeMissingLogError(electors.size(), voter_count);
  return MakePlan(v1::RestartPlan::SOLE_VOTER, {voters[0]});
}

absl::StatusOr<v1::RestartPlan> PlanRestartWithAbsentMember(
    const std::vector<v1::MemberState>& members) {
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  if (!ranked.empty()) {
    const v1::LogSummary& newest = FindNewestLog(ranked, members.size());
    const auto [min_count, max_count] =
        std::minmax({newest.voter_ids_size(), newest.committed_voter_ids_size()});
    std::vector<v1::MemberState> electors = SelectElectors(ranked, newest);
    std::erase_if(electors, [&](const v1::MemberState& elector) {
      return GetRecency(elector) < GetRecency(ranked.front());
    });
    // With three voters, a write or a promotion may be on two disks only, and one may be old. So
    // the absent member must not be among them.
    const bool has_enough_logs =
        min_count > kMinMemberCount ||
        (min_count == kMinMemberCount && HasEveryLog(ranked, newest.voter_ids()) &&
         HasEveryLog(ranked, newest.committed_voter_ids()));
    if (has_enough_logs && electors.size() >= GetQuorumSize(max_count)) {
      return MakeResumePlan(electors, members);
    }
  }
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("waiting for the fifth metadata node, because fewer than three "
                               "voters have the most recent log; {}",
                               kReplacementAdvice));
}

// Two of three logs suffice for the comparison. If `omitted` is one of them, and has a faulty disk
// or does not reach the other, the other starts alone, and the third node joins it.
absl::StatusOr<v1::RestartPlan> PlanRestartWithoutPartner(
    const v1::MemberState& omitted, const std::vector<v1::MemberState>& members) {
  KL_ASSIGN_OR_RETURN(const v1::RestartPlan plan, PlanRestartOfAll(members));
  const bool is_other_disk_faulty = absl::c_any_of(members, [&](const auto& member) {
    return member.name() != omitted.name() && HasFaultyDisk(member, members);
  });
  if (plan.mode() == v1::RestartPlan::RESUME && !is_other_disk_faulty) {
    for (const v1::MemberState& member : members) {
      if (member.name() != omitted.name() && plan.stop_tokens().contains(member.name()) &&
          GetRecency(member) >= GetRecency(omitted) &&
          (HasFaultyDisk(omitted, members) || IsPeerLinkBlocked(omitted, member))) {
        return MakePlan(v1::RestartPlan::SOLE_VOTER, {member});
      }
    }
  }
  return MakeError(ErrorCode::kFailedPrecondition, "the restart needs " + omitted.name());
}

// Two plans that leave out different members can together start a quorum of old logs, or two sole
// voters. So `plan` names the token of `omitted`, unless that is impossible among five members.
void AddOmittedToken(const v1::MemberState& omitted, const std::vector<v1::MemberState>& members,
                     v1::RestartPlan& plan) {
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  const bool starts_old_log = absl::c_any_of(ranked, [&](const v1::MemberState& member) {
    return plan.stop_tokens().contains(member.name()) &&
           GetRecency(member) < GetRecency(ranked.front());
  });
  if (members.size() == kMinMemberCount || starts_old_log ||
      plan.mode() == v1::RestartPlan::SOLE_VOTER) {
    (*plan.mutable_omitted_tokens())[omitted.name()] = omitted.stop_token();
  }
}

// Of three members, one may have a faulty disk, and another a directory on which etcd exits. The
// third then starts alone if its log is the most recent, and the second joins it.
std::optional<v1::RestartPlan> PlanRestartOfLastUsableVoter(
    const std::vector<v1::MemberState>& members) {
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  if (members.size() != kMinMemberCount || ranked.size() != kMinMemberCount) return std::nullopt;
  const auto is_faulty = [&](const auto& member) { return HasFaultyDisk(member, members); };
  const auto usable = absl::c_find_if_not(ranked, IsFailingToStart);
  const auto faulty = absl::c_find_if(ranked, is_faulty);
  const auto joiner = absl::c_find_if(ranked, [&](const v1::MemberState& member) {
    return IsFailingToStart(member) && !is_faulty(member);
  });
  if (absl::c_count_if(ranked, IsFailingToStart) != 2 || joiner == ranked.end() ||
      faulty == ranked.end() || is_faulty(*usable)) {
    return std::nullopt;
  }
  // A slow disk can join too. A nearly full one cannot, but it may resume.
  const bool is_worth_trying =
      joiner->is_directory_suspect() ||
      (faulty->disk_error().empty() && !IsPeerLinkBlocked(*usable, *joiner));
  if (!is_worth_trying || GetRecency(*usable) < GetRecency(ranked.front()) ||
      !absl::c_linear_search(usable->log().voter_ids(), usable->log().member_id()) ||
      !PlanRestartOfAll(members).ok()) {
    return std::nullopt;
  }
  v1::RestartPlan plan = MakePlan(v1::RestartPlan::SOLE_VOTER, {*usable});
  for (const v1::MemberState& member : ranked) {
    if (IsFailingToStart(member)) AddOmittedToken(member, members, plan);
  }
  return plan;
}

absl::StatusOr<v1::RestartPlan> PlanRestartFromCurrentLogs(
    const std::vector<v1::MemberState>& members, int absent_count) {
  const auto plan_restart = absent_count > 0 ? PlanRestartWithAbsentMember : PlanRestartOfAll;
  const std::vector<v1::MemberState> ranked = RankByLog(members);
  if (auto plan = PlanRestartOfLastUsableVoter(members)) return *std::move(plan);
  const v1::MemberState* omitted = nullptr;
  for (const v1::MemberState& member : ranked) {
    if (IsFailingToStart(member) && IsLogRedundant(member, ranked) &&
        (omitted == nullptr || member.failed_start_count() >= omitted->failed_start_count())) {
      omitted = &member;
    }
  }
  if (omitted != nullptr && ranked.size() > 1) {
    std::vector<v1::MemberState> others = members;
    // Its term still counts.
    v1::LogSummary& log =
        *std::ranges::find(others, omitted->name(), &v1::MemberState::name)->mutable_log();
    log.clear_member_id();
    log.clear_last_term();
    log.clear_last_index();
    absl::StatusOr<v1::RestartPlan> plan = plan_restart(others);
    if (members.size() == kMinMemberCount) {
      if (!plan.ok()) plan = PlanRestartWithoutPartner(*omitted, members);
    } else if (plan.ok() && plan->mode() == v1::RestartPlan::SOLE_VOTER &&
               ranked.front().log().voter_ids_size() == kMinMemberCount &&
               HasEveryLog(ranked, ranked.front().log().voter_ids())) {
      // A supervisor that lacks a non-voter could resume the other two beside the sole voter.
      return plan_restart(members);
    }
    if (plan.ok()) {
      AddOmittedToken(*omitted, members, *plan);
      return plan;
    }
  }
  return plan_restart(members);
}

absl::StatusOr<v1::RestartPlan> PlanRestartFromAllLogs(const std::vector<v1::MemberState>& members,
                                                       int absent_count) {
  absl::StatusOr<v1::RestartPlan> plan = PlanRestartFromCurrentLogs(members, absent_count);
  const auto has_retained_log = std::mem_fn(&v1::MemberState::has_retained_log);
  if (absent_count > 0 || absl::c_none_of(members, has_retained_log)) return plan;
  std::vector<v1::MemberState> earlier_members = members;
  for (v1::MemberState& member : earlier_members) {
    if (member.has_retained_log()) *member.mutable_log() = member.retained_log();
  }
  const std::vector<v1::MemberState> ranked = RankByLog(earlier_members);
  const bool is_newest_log_current = absl::c_any_of(ranked, [&](const v1::MemberState& member) {
    return !member.has_retained_log() && GetRecency(member) == GetRecency(ranked.front());
  });
  if (plan.ok() && is_newest_log_current) return plan;
  KL_RETURN_IF_ERROR(PlanRestartOfAll(earlier_members).status());
  const v1::LogSummary& newest = ranked.front().log();
  const std::vector<v1::MemberState> voters = SelectMembers(ranked, newest.voter_ids());
  if (voters.empty() || newest.voter_ids_size() > kMinMemberCount) {
    return MakeMissingLogError(voters.size(), newest.voter_ids_size());
  }
  return MakePlan(v1::RestartPlan::SOLE_VOTER, {voters.front()});
}

}  // namespace

std::vector<v1::MemberState> RankByLog(std::vector<v1::MemberState> members) {
  std::erase_if(members, [](const v1::MemberState& member) { return !member.has_log(); });
  std::sort(members.begin(), members.end(), [](const auto& left, const auto& right) {
    return std::tuple(right.log().last_term(), right.log().last_index(), left.name()) <
           std::tuple(left.log().last_term(), left.log().last_index(), right.name());
  });
  return members;
}

absl::StatusOr<v1::RestartPlan> PlanRestart(const std::vector<v1::MemberState>& members,
                                            int absent_count) {
  KL_ASSIGN_OR_RETURN(v1::RestartPlan plan, PlanRestartFromAllLogs(members, absent_count));
  for (const v1::MemberState& member : members) {
    // Its log may be unreadable, and become readable again.
    if (!member.has_log() && IsFailingToStart(member) &&
        !plan.stop_tokens().contains(member.name())) {
      AddOmittedToken(member, members, plan);
    }
  }
  return plan;
}

}  // namespace keylease::metadata
