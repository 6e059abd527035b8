#include "client/studies/status.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

namespace keylease::studies {
namespace {

std::vector<std::string> ListMemberNames(const Study& study, const std::vector<uint32_t>& indexes) {
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const uint32_t index : indexes) {
    names.push_back(study.GetDefinition().members(static_cast<int>(index)).name());
  }
  return names;
}

// The members whose stored contribution is not the one with which the round was closed.
std::vector<uint32_t> ListReplacedContributions(const Round& round) {
  std::vector<uint32_t> indexes;
  if (!round.contributors) return indexes;
  for (const v1::ContributorSet::Entry& entry : round.contributors->entries()) {
    const auto stored = round.contributions.find(entry.member_index());
    if (stored != round.contributions.end() && stored->second.digest != entry.digest()) {
      indexes.push_back(entry.member_index());
    }
  }
  return indexes;
}

// Returns what the round needs from `status.waiting_for`.
std::string DescribeHolderSteps(const Committee& committee, const Round& round,
                                StudyStatus& status) {
  std::set<uint32_t> indexes;
  for (uint32_t index = 0; !round.quorum && index < committee.GetHolderCount(); ++index) {
    if (!round.approver_indexes.contains(index)) indexes.insert(index);
  }
  const auto& subkey_holders = committee.GetSubkeyHolders();
  for (uint32_t subkey = 0; round.quorum && subkey < subkey_holders.size(); ++subkey) {
    if (round.shares.contains(subkey)) continue;
    indexes.insert(subkey_holders[subkey].begin(), subkey_holders[subkey].end());
  }
  for (const uint32_t index : indexes) {
    const std::string& name = status.waiting_for.emplace_back(committee.GetHolder(index).name());
    if (round.quorum || !round.refusals.contains(index)) continue;
    status.refusals[name] = DescribeRefusal(round.refusals.at(index));
  }
  status.state = round.quorum ? "releasing" : "approving";
  if (round.quorum) {
    return fmt::format("{} of its {} shares", subkey_holders.size() - round.shares.size(),
                       subkey_holders.size());
  }
  const size_t quorum = committee.GetQuorum();
  return fmt::format("{} of its {} approvals",
                     quorum - std::min(round.approver_indexes.size(), quorum - 1), quorum);
}

}  // namespace

StudyStatus DescribeRounds(const Study& study, const std::vector<Round>& rounds) {
  const Round& round = rounds.back();
  StudyStatus status{
      .state = "released",
      .round = round.number,
      .contributors = ListMemberNames(
          study, ListMemberIndexes(round.contributors.value_or(round.MakeContributorSet()))),
      .description = fmt::format("round {} is released", round.number)};
  if (round.IsReleased()) return status;
  status.waiting_for = ListMemberNames(study, ListMissingMembers(study, rounds.front(), round));
  std::string steps = "contributions";
  const std::vector<uint32_t> replaced_indexes = ListReplacedContributions(round);
  if (!replaced_indexes.empty()) {
    status.state = "contributing";
    status.waiting_for = ListMemberNames(study, replaced_indexes);
    status.description = fmt::format(
        "round {} cannot finish: it was closed with other contributions of {}, which a restore has "
        "lost; create a new study",
        round.number, fmt::join(status.waiting_for, ", "));
    return status;
  }
  if (status.waiting_for.empty()) {
    steps = DescribeHolderSteps(study.GetCommittee(), round, status);
  } else {
    status.state = "contributing";
  }
  status.description = fmt::format("round {} waits for {} from {}", round.number, steps,
                                   fmt::join(status.waiting_for, ", "));
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (const auto& [name, reason] : status.refusals) names_by_reason[reason].push_back(name);
  for (const auto& [reason, names] : names_by_reason) {
    status.description += fmt::format(". Refused by {}: {}", fmt::join(names, ", "), reason);
  }
  return status;
}

std::string_view DescribeRefusal(v1::RefusalReason reason) {
  switch (reason) {
    case v1::REFUSAL_REASON_OVERLAP:
      return "with earlier studies, its totals could reveal those of fewer than min_members "
             "members; approving it takes --allow-overlap";
    case v1::REFUSAL_REASON_OTHER_SET:
      return "the holder has approved other contributions for it, or has handed over to a new "
             "generation; create a new study";
    case v1::REFUSAL_REASON_MISSING_LOG:
      return "the holder's home lacks the approval log that the generation names; sync in the "
             "original home, or create a new generation";
    default:
      return "the holder gives no reason";
  }
}

}  // namespace keylease::studies
