#include "client/studies/round.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "base/status.h"
#include "client/studies/masks.h"

namespace keylease::studies {
namespace {

using Body = v1::StudyMessage;
// By holder index.
using ApprovalGroup = std::map<uint32_t, const v1::Approval*>;

std::optional<Quorum> FindQuorum(const Committee& committee, const ApprovalGroup& group) {
  if (group.size() < committee.GetQuorum()) return std::nullopt;
  Quorum quorum{group.begin()->second->contributors()};
  for (const std::vector<uint32_t>& holders : committee.GetSubkeyHolders()) {
    const auto subkey_index = static_cast<int>(quorum.share_digests.size());
    std::map<std::string, uint32_t> vote_counts;
    for (const uint32_t index : holders) {
      if (group.contains(index)) ++vote_counts[group.at(index)->share_digests(subkey_index)];
    }
    const auto agreed = std::ranges::find_if(vote_counts, [&](const auto& votes) {
      return votes.second >= committee.GetList().threshold();
    });
    if (agreed == vote_counts.end()) return std::nullopt;
    quorum.share_digests.push_back(agreed->first);
  }
  return quorum;
}

void CountApprovals(const Study& study, Round& round) {
  std::map<std::string, ApprovalGroup> groups;
  for (const Message& message : round.approvals) {
    const v1::Approval& approval = message.body.approval();
    groups[ComputeSetDigest(study, round.number, approval.contributors()) + approval.entry_digest()]
        .emplace(message.body.sender_index(), &approval);
  }
  for (const auto& [digests, group] : groups) {
    round.quorum = FindQuorum(study.GetCommittee(), group);
    if (!round.quorum && group.size() <= round.approver_indexes.size()) continue;
    round.contributors = group.begin()->second->contributors();
    round.approver_indexes.clear();
    for (const auto& [holder_index, approval] : group) round.approver_indexes.insert(holder_index);
    if (round.quorum) return;
  }
}

// `earlier_setups` are in ascending order of generation.
void LinkPredecessor(std::span<GenerationSetup> earlier_setups, std::span<const Message> history,
                     GenerationSetup& setup) {
  const std::string& context = setup.committee.GetMessage().body.context_digest();
  const std::vector<Message> deals = setup.GetAllDeals();
  if (context.empty()) return;
  for (GenerationSetup& earlier : earlier_setups) {
    earlier.is_superseded |= earlier.committee.GetMessage().body.context_digest() == context;
    const std::vector<Message> earlier_deals = earlier.GetAllDeals();
    if (!deals.empty() && !earlier_deals.empty() &&
        MakeSuccessorContext(earlier.committee, earlier_deals) == context) {
      setup.predecessor = std::make_shared<GenerationSetup>(earlier);
    }
  }
  if (setup.predecessor == nullptr) return;
  const std::string predecessor_digest = context.substr(kDigestSize);
  const std::string roster_digest = ComputeRosterDigest(setup.committee, deals);
  for (const Message& message : history) {
    const auto handover = ParseHandover(message, predecessor_digest);
    if (handover && handover->set_digest() == roster_digest &&
        setup.predecessor->committee.VerifyMessage(message).ok()) {
      setup.handovers.emplace(message.body.sender_index(), message);
    }
  }
}

// Two sets of this many holders share an honest one.
size_t GetExclusiveHandoverCount(const Committee& committee) {
  return (committee.GetHolderCount() + committee.GetList().threshold() + 1) / 2;
}

std::vector<std::string> ListMissingHolders(const Committee& committee,
                                            const std::map<uint32_t, Message>& messages) {
  std::vector<std::string> names;
  for (uint32_t index = 0; index < committee.GetHolderCount(); ++index) {
    if (!messages.contains(index)) names.push_back(committee.GetHolder(index).name());
  }
  return names;
}

}  // namespace

std::string ComputeRosterDigest(const Committee& committee, std::span<const Message> deals) {
  std::string bytes = "keylease roster 1" +
                      ComputeDigest(committee.GetMessage().body.context_digest()) +
                      ComputeDigest(committee.GetList().SerializeAsString());
  for (const Message& deal : deals) bytes += deal.body.deal().log_id();
  return ComputeDigest(bytes);
}

std::string GetFirstRosterDigest(const Committee& committee, std::span<const Message> deals) {
  const std::string& context = committee.GetMessage().body.context_digest();
  return context.empty() ? ComputeRosterDigest(committee, deals) : context.substr(0, kDigestSize);
}

std::string MakeSuccessorContext(const Committee& committee, std::span<const Message> deals) {
  return GetFirstRosterDigest(committee, deals) + ComputeRosterDigest(committee, deals);
}

std::optional<v1::HistoryEntry> ParseHandover(const Message& message,
                                              const std::string& roster_digest) {
  v1::HistoryEntry entry;
  if (!message.body.has_history_entry() || !entry.ParseFromString(message.body.history_entry()) ||
      entry.study_digest() != roster_digest) {
    return std::nullopt;
  }
  return entry;
}

absl::StatusOr<std::vector<GenerationSetup>> GenerationSetup::ListAll(Board& board) {
  KL_ASSIGN_OR_RETURN(const std::vector<Message> messages, board.ListMessages(kKeyRoot));
  std::vector<GenerationSetup> setups;
  for (const Message& message : messages) {
    if (!message.body.has_holder_list()) continue;
    KL_ASSIGN_OR_RETURN(Committee committee, Committee::Parse(message));
    setups.push_back({std::move(committee)});
  }
  for (const Message& message : messages) {
    const auto setup = std::ranges::find(setups, message.body.generation(), [](const auto& entry) {
      return entry.committee.GetGeneration();
    });
    if (message.body.has_holder_list() || setup == setups.end()) continue;
    KL_RETURN_IF_ERROR(setup->committee.VerifyMessage(message));
    (message.body.has_deal() ? setup->deals : setup->confirmations)
        .emplace(message.body.sender_index(), message);
  }
  if (setups.size() < 2) return setups;
  KL_ASSIGN_OR_RETURN(const std::vector<Message> history, board.ListMessages(kHistoryRoot));
  for (size_t index = 1; index < setups.size(); ++index) {
    LinkPredecessor(std::span(setups).first(index), history, setups[index]);
  }
  return setups;
}

bool GenerationSetup::HasEnoughHandovers() const {
  return predecessor != nullptr &&
         handovers.size() >= std::min(GetExclusiveHandoverCount(predecessor->committee),
                                      predecessor->committee.GetHolderCount() - 1);
}

bool GenerationSetup::IsOnlySuccessor() const {
  return predecessor != nullptr &&
         handovers.size() >= GetExclusiveHandoverCount(predecessor->committee);
}

std::vector<Message> GenerationSetup::GetAllDeals() const {
  std::vector<Message> messages;
  if (deals.size() < committee.GetHolderCount()) return messages;
  for (const auto& [holder_index, deal] : deals) messages.push_back(deal);
  return messages;
}

std::vector<std::string> GenerationSetup::ListAwaitedHolders() const {
  if (deals.size() < committee.GetHolderCount()) return ListMissingHolders(committee, deals);
  std::vector<std::string> names = ListMissingHolders(committee, confirmations);
  if (predecessor == nullptr || names.empty() || IsOnlySuccessor()) return names;
  return ListMissingHolders(predecessor->committee, handovers);
}

std::string GenerationSetup::DescribeWait() const {
  std::string text =
      fmt::format("waits for `keylease study sync` by {}", fmt::join(ListAwaitedHolders(), ", "));
  if (HasEnoughHandovers() && !IsOnlySuccessor()) {
    text += fmt::format(
        ". If its approval log is lost, {} can pass --allow-overlap to `sync`; one dishonest old "
        "holder and the operator could then bypass the overlap rule",
        fmt::join(ListMissingHolders(committee, confirmations), ", "));
  }
  return text;
}

absl::StatusOr<Round> Round::Load(Board& board, const Study& study, uint32_t number) {
  KL_ASSIGN_OR_RETURN(std::vector<Message> messages,
                      board.ListMessages(GetRoundPrefix(study.GetName(), number)));
  Round round{.number = number};
  for (Message& message : messages) {
    KL_RETURN_IF_ERROR(study.VerifyMessage(message));
    const Body& body = message.body;
    if (body.round() != number) {
      return MakeError(ErrorCode::kVerificationFailed,
                       fmt::format("the service has listed the message {} in round {}",
                                   message.GetPath(), number));
    }
    const uint32_t index = body.has_share() ? body.share().subkey_index() : body.sender_index();
    if (body.has_closure()) {
      round.contributors = body.closure();
    } else if (body.has_refusal()) {
      round.refusals[index] = body.refusal();
    } else if (body.has_approval()) {
      round.approvals.push_back(std::move(message));
    } else {
      auto& messages_by_index = body.has_share() ? round.shares : round.contributions;
      messages_by_index.emplace(index, std::move(message));
    }
  }
  CountApprovals(study, round);
  return round;
}

v1::ContributorSet Round::MakeContributorSet() const {
  v1::ContributorSet set;
  for (const auto& [member_index, contribution] : contributions) {
    v1::ContributorSet::Entry& entry = *set.add_entries();
    entry.set_member_index(member_index);
    entry.set_digest(contribution.digest);
  }
  return set;
}

std::optional<std::vector<const Message*>> Round::FindListedContributions() const {
  if (!contributors) return std::nullopt;
  std::vector<const Message*> messages;
  for (const v1::ContributorSet::Entry& entry : contributors->entries()) {
    const auto contribution = contributions.find(entry.member_index());
    if (contribution == contributions.end() || contribution->second.digest != entry.digest()) {
      return std::nullopt;
    }
    messages.push_back(&contribution->second);
  }
  return messages;
}

absl::StatusOr<std::vector<Round>> LoadRounds(Board& board, const Study& study) {
  std::vector<Round> rounds;
  while (rounds.size() < study.GetDefinition().max_rounds() &&
         (rounds.empty() || rounds.back().IsReleased())) {
    KL_ASSIGN_OR_RETURN(Round round, Round::Load(board, study, rounds.size() + 1));
    if (!rounds.empty() && round.IsEmpty()) break;
    rounds.push_back(std::move(round));
  }
  return rounds;
}

std::vector<uint32_t> ListMemberIndexes(const v1::ContributorSet& set) {
  std::vector<uint32_t> indexes;
  for (const v1::ContributorSet::Entry& entry : set.entries()) {
    indexes.push_back(entry.member_index());
  }
  return indexes;
}

std::vector<uint32_t> ListMissingMembers(const Study& study, const Round& first_round,
                                         const Round& round) {
  std::vector<uint32_t> indexes(study.GetDefinition().members_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (first_round.contributors) indexes = ListMemberIndexes(*first_round.contributors);
  std::erase_if(indexes, [&](uint32_t index) { return round.contributions.contains(index); });
  return indexes;
}

}  // namespace keylease::studies
