#include "client/studies/holder.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <random>
#include <ranges>

#include "base/digest.h"
#include "base/interruptible_sleep.h"
#include "base/status.h"
#include "client/connection/deadline.h"
#include "client/parallel.h"
#include "client/studies/masks.h"
#include "client/studies/status.h"

namespace keylease::studies {
namespace {

// Each holds two copies of a payload.
constexpr size_t kMaxThreadCount = 8;

absl::Status IgnoreConflict(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kAlreadyExists) ? absl::OkStatus() : status;
}

bool IsApprovalOf(const Message& message, const Study& study) {
  return message.body.has_approval() && message.body.context_digest() == study.GetDigest();
}

bool HasMessage(const std::vector<Message>& messages, const Message& message) {
  return std::ranges::count(messages, message.digest, &Message::digest) > 0;
}

// Whether the log has another set for this round, or other members for this study.
bool HasApprovedOtherSet(const ApprovalLog& log, const Study& study, uint32_t round,
                         const v1::ContributorSet& set) {
  return std::ranges::any_of(log.GetMessages(), [&](const Message& message) {
    if (!IsApprovalOf(message, study)) return false;
    const v1::ContributorSet& approved = message.body.approval().contributors();
    return message.body.round() == round
               ? ComputeSetDigest(study, round, approved) != ComputeSetDigest(study, round, set)
               : ListMemberIndexes(approved) != ListMemberIndexes(set);
  });
}

// Returns the first logged handover of this roster: the holder's own, or one that it has received.
std::optional<v1::HistoryEntry> FindHandover(const ApprovalLog& log, const Committee& committee,
                                             std::span<const Message> deals) {
  const std::string roster_digest = ComputeRosterDigest(committee, deals);
  for (const Message& message : log.GetMessages()) {
    if (auto handover = ParseHandover(message, roster_digest)) return handover;
  }
  return std::nullopt;
}

// Whether the holder has handed over its log without a set of this study.
bool HasHandedOverWithout(const ApprovalLog& log, const Study& study) {
  return FindHandover(log, study.GetCommittee(), study.GetDeals()) &&
         std::ranges::none_of(log.GetMessages(),
                              [&](const Message& message) { return IsApprovalOf(message, study); });
}

// Returns the holder's next history message after those among `messages`.
Message SignEntry(const Committee& committee, const MemberKeys& keys, uint32_t holder_index,
                  const std::vector<Message>& messages, const std::string& entry_bytes) {
  v1::StudyMessage body = StartKeyMessage(committee, holder_index);
  body.set_history_entry(entry_bytes);
  for (const Message& message : messages) {
    if (message.body.has_history_entry() && message.body.sender_index() == holder_index &&
        message.body.context_digest() == body.context_digest()) {
      body.set_sequence(std::max(body.sequence(), message.body.sequence() + 1));
    }
  }
  return Message::Create(std::move(body), &keys.signing_key);
}

Message SignConfirmation(const Committee& committee, std::span<const Message> deals,
                         const MemberKeys& keys, uint32_t holder_index) {
  v1::StudyMessage body = StartKeyMessage(committee, holder_index);
  body.set_confirmation(ComputeGenerationDigest(committee, deals));
  return Message::Create(std::move(body), &keys.signing_key);
}

bool HasPredecessor(const Committee& committee) {
  return !committee.GetMessage().body.context_digest().empty();
}

// Whether the holder has approved the members of `entry`, and has had every set of its ancestors
// among the ancestors of an approval. It has then accepted all their combinations before. Its
// approvals are in one order, so one of them has had all those sets together.
bool HasAcceptedAllSets(const History& history, const v1::HistoryEntry& entry,
                        const std::set<std::string>& approved_digests) {
  const auto is_covered = [&](const v1::HistoryEntry& other, const std::set<std::string>& digests) {
    return std::ranges::any_of(digests, [&](const std::string& digest) {
      return IsCoveredBy(other, *history.FindEntry(digest));
    });
  };
  v1::HistoryEntry successor;
  successor.mutable_parent_digests()->Assign(approved_digests.begin(), approved_digests.end());
  const std::set<std::string> accepted = history.ListAncestors(successor);
  return is_covered(entry, approved_digests) &&
         std::ranges::all_of(history.ListAncestors(entry), [&](const std::string& digest) {
           const v1::HistoryEntry& ancestor = *history.FindEntry(digest);
           return accepted.contains(digest) || ancestor.member_keys().empty() ||
                  is_covered(ancestor, accepted);
         });
}

// The positions at which others have approved the round, and `log` has not.
std::set<std::string> ListUnapprovedEntries(const Round& round, const ApprovalLog& log) {
  std::set<std::string> digests;
  for (const Message& message : round.approvals) {
    digests.insert(message.body.approval().entry_digest());
  }
  for (const Message& message : log.GetMessages()) {
    digests.erase(message.body.approval().entry_digest());
  }
  return digests;
}

// Returns the next position at which the holder approves the round. It approves each one that
// others have approved, if that is ordered with all that this holder has approved or inherited. So
// a later fork voids no approval.
v1::HistoryEntry ChooseEntry(const History& history, const ApprovalLog& log, const Study& study,
                             const Round& round, const v1::ContributorSet& set) {
  v1::HistoryEntry entry = history.PlaceEntry(MakeHistoryEntry(study, round.number, set));
  std::set<std::string> candidate_digests;
  for (const Message& message : round.approvals) {
    candidate_digests.insert(message.body.approval().entry_digest());
  }
  std::set<std::string> required_digests;
  // The handovers' ancestors precede the generation's confirmation in the log.
  const std::string generation_digest =
      ComputeGenerationDigest(study.GetCommittee(), study.GetDeals());
  bool is_inherited = HasPredecessor(study.GetCommittee());
  for (const Message& message : log.GetMessages()) {
    const v1::StudyMessage& body = message.body;
    if (body.confirmation() == generation_digest) is_inherited = false;
    if (body.has_approval()) required_digests.insert(body.approval().entry_digest());
    if (body.has_history_entry() && is_inherited) {
      required_digests.insert(ComputeDigest(body.history_entry()));
    }
  }
  const std::set<std::string> unapproved_digests = ListUnapprovedEntries(round, log);
  const v1::HistoryEntry* latest = nullptr;
  for (const std::string& digest : history.ListPlacements(entry, candidate_digests)) {
    const bool is_usable =
        std::ranges::includes(history.ListOrderedEntries(digest), required_digests);
    latest = is_usable ? history.FindEntry(digest) : nullptr;
    if (is_usable && unapproved_digests.contains(digest)) return *latest;
  }
  return latest == nullptr ? entry : *latest;
}

// Holders that place their entries again at once fork again, and each entry lengthens the listings
// during which that can happen.
void SleepAfterFork(std::chrono::nanoseconds attempt_duration, int fork_count) {
  constexpr std::chrono::nanoseconds kMaxDuration = std::chrono::seconds(10);
  const client::CallContext& context = client::GetCallContext();
  const auto limit = std::min(attempt_duration * (1 << fork_count), kMaxDuration);
  std::random_device random;
  const std::chrono::nanoseconds duration(
      std::uniform_int_distribution<int64_t>(0, limit.count())(random));
  SleepUnlessStopped(std::min(duration, context.deadline - std::chrono::steady_clock::now()),
                     context.stop_token);
}

// Calls `visit` on several threads, for the holder's subkeys that are not in `skipped_shares`.
absl::Status VisitShares(const Study& study, const MemberKeys& keys, uint32_t holder_index,
                         const std::string& set_digest,
                         const std::vector<const Message*>& contributions,
                         const std::map<uint32_t, Message>& skipped_shares,
                         const std::function<absl::Status(ComputedShare)>& visit) {
  KL_ASSIGN_OR_RETURN(const auto seeds,
                      OpenSubkeys(study.GetCommittee(), study.GetDeals(), keys, holder_index));
  return client::RunInParallel(
      study.GetSubkeyExchangeKeys().size(),
      std::min(kMaxThreadCount, client::GetAvailableCpuCount()), [&](size_t index) -> absl::Status {
        if (!seeds.contains(index) || skipped_shares.contains(index)) return absl::OkStatus();
        KL_ASSIGN_OR_RETURN(ComputedShare share,
                            ComputeShare(study, index, seeds.at(index), set_digest, contributions));
        return visit(std::move(share));
      });
}

}  // namespace

absl::Status Holder::PutMessage(v1::StudyMessage body, std::string payload) {
  return board_.PutMessage(Message::Create(std::move(body), &keys_.signing_key),
                           std::move(payload));
}

void Holder::AddStep(std::string_view action, const Study& study, const Round& round) {
  report_.steps.push_back(
      fmt::format("{} round {} of study {}", action, round.number, study.GetName()));
}

absl::Status Holder::HandOverLog(const GenerationSetup& setup) {
  if (setup.predecessor == nullptr) return absl::OkStatus();
  const GenerationSetup& previous = *setup.predecessor;
  const std::optional<uint32_t> index = keys_.FindIndex(previous.committee.GetList().holders());
  // Before its confirmation, the holder's log may lack the handovers of still earlier holders.
  if (!index || setup.handovers.contains(*index) || !previous.confirmations.contains(*index)) {
    return absl::OkStatus();
  }
  KL_ASSIGN_OR_RETURN(ApprovalLog log, ApprovalLog::Open(directory_));
  const std::vector<Message> deals = previous.GetAllDeals();
  if (deals[*index].body.deal().log_id() != log.GetId()) return absl::OkStatus();
  const std::string successor_digest = ComputeRosterDigest(setup.committee, setup.GetAllDeals());
  const std::optional<v1::HistoryEntry> logged = FindHandover(log, previous.committee, deals);
  const bool is_repetition = logged && logged->set_digest() == successor_digest;
  if (setup.is_superseded && !is_repetition) return absl::OkStatus();
  if (logged && !is_repetition) {
    // The other holders' handovers suffice, and this one may still have to confirm `setup`.
    if (setup.HasEnoughHandovers()) return absl::OkStatus();
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("generation {} has handed over to other holders than those of generation {}; "
                    "the aggregator must repeat the earlier `keys generate`",
                    previous.committee.GetGeneration(), setup.committee.GetGeneration()));
  }
  KL_RETURN_IF_ERROR(RequireHandovers(previous.committee, deals, *index, log));
  v1::HistoryEntry entry;
  entry.set_study_digest(ComputeRosterDigest(previous.committee, deals));
  entry.set_set_digest(successor_digest);
  const std::set<std::string> heads = History(log.GetMessages()).ListHeads();
  entry.mutable_parent_digests()->Assign(heads.begin(), heads.end());
  KL_ASSIGN_OR_RETURN(const std::vector<Message> entries,
                      ExchangeHistory(previous.committee, *index, log));
  const Message handover =
      SignEntry(previous.committee, keys_, *index, entries, entry.SerializeAsString());
  KL_RETURN_IF_ERROR(log.AddMessages(std::span(&handover, 1)));
  KL_RETURN_IF_ERROR(board_.PutMessage(handover, ""));
  report_.steps.push_back(fmt::format("Handed over the approval log to generation {}",
                                      setup.committee.GetGeneration()));
  return absl::OkStatus();
}

absl::StatusOr<bool> Holder::LogHandovers(const GenerationSetup& setup, const Message& confirmation,
                                          ApprovalLog& log) {
  if (!setup.HasEnoughHandovers()) return false;
  KL_ASSIGN_OR_RETURN(const std::vector<Message> messages, board_.ListMessages(kHistoryRoot));
  const History history(messages);
  GenerationSetup received = setup;
  std::vector<Message> entries;
  for (const auto& [holder_index, handover] : setup.handovers) {
    const v1::HistoryEntry* entry = history.FindEntry(ComputeDigest(handover.body.history_entry()));
    if (entry == nullptr) {
      received.handovers.erase(holder_index);
      continue;
    }
    for (const std::string& digest : history.ListAncestors(*entry)) {
      entries.push_back(history.GetMessage(digest));
    }
  }
  if (!received.HasEnoughHandovers()) return false;
  entries.push_back(confirmation);
  KL_RETURN_IF_ERROR(log.AddMessages(entries));
  return true;
}

absl::Status Holder::RequireHandovers(const Committee& committee, std::span<const Message> deals,
                                      uint32_t holder_index, ApprovalLog& log) {
  if (!HasPredecessor(committee)) return absl::OkStatus();
  const Message confirmation = SignConfirmation(committee, deals, keys_, holder_index);
  if (HasMessage(log.GetMessages(), confirmation)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::vector<GenerationSetup> setups, GenerationSetup::ListAll(board_));
  for (const GenerationSetup& setup : setups) {
    if (ComputeRosterDigest(setup.committee, setup.GetAllDeals()) !=
        ComputeRosterDigest(committee, deals)) {
      continue;
    }
    KL_ASSIGN_OR_RETURN(const bool has_history, LogHandovers(setup, confirmation, log));
    if (has_history) return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("this home and the service lack the handovers to generation {}; the "
                               "holders before it must run `keylease study sync`",
                               committee.GetGeneration()));
}

absl::Status Holder::SyncGeneration(GenerationSetup setup, bool allows_overlap) {
  KL_RETURN_IF_ERROR(HandOverLog(setup));
  const Committee& committee = setup.committee;
  const std::optional<uint32_t> index = keys_.FindIndex(committee.GetList().holders());
  if (!index) return absl::OkStatus();
  if (!setup.deals.contains(*index)) {
    KL_ASSIGN_OR_RETURN(const ApprovalLog log, ApprovalLog::Open(directory_));
    KL_ASSIGN_OR_RETURN(Message deal, DealSubkeys(committee, keys_, *index, log.GetId()));
    KL_RETURN_IF_ERROR(board_.PutMessage(deal, ""));
    setup.deals.emplace(*index, std::move(deal));
    report_.steps.push_back(
        fmt::format("Dealt subkeys of generation {}", committee.GetGeneration()));
  }
  const std::vector<Message> deals = setup.GetAllDeals();
  if (deals.empty() || setup.confirmations.contains(*index)) return absl::OkStatus();
  const Message confirmation = SignConfirmation(committee, deals, keys_, *index);
  if (HasPredecessor(committee)) {
    if (!setup.HasEnoughHandovers()) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(ApprovalLog log, ApprovalLog::Open(directory_));
    // Two successors would have separate histories. A logged confirmation has been decided before.
    if (!setup.IsOnlySuccessor() && !HasMessage(log.GetMessages(), confirmation)) {
      if (setup.is_superseded) return absl::OkStatus();
      if (!allows_overlap) {
        report_.consortia_awaiting_consent.insert(committee.GetList().consortium());
        return absl::OkStatus();
      }
    }
    KL_ASSIGN_OR_RETURN(const bool has_history, LogHandovers(setup, confirmation, log));
    if (!has_history) return absl::OkStatus();
  }
  KL_RETURN_IF_ERROR(OpenSubkeys(committee, deals, keys_, *index).status());
  KL_RETURN_IF_ERROR(board_.PutMessage(confirmation, ""));
  report_.steps.push_back(fmt::format("Confirmed generation {}", committee.GetGeneration()));
  return absl::OkStatus();
}

absl::Status Holder::SyncStudy(const Study& study, const std::vector<Round>& rounds,
                               bool allows_overlap) {
  const std::optional<uint32_t> index = keys_.FindIndex(study.GetCommittee().GetList().holders());
  Round round = rounds.back();
  if (!index || round.IsReleased()) return absl::OkStatus();
  size_t loaded_step_count = report_.steps.size();
  const auto reload_after_steps = [&]() -> absl::Status {
    if (std::exchange(loaded_step_count, report_.steps.size()) != report_.steps.size()) {
      KL_ASSIGN_OR_RETURN(round, Round::Load(board_, study, round.number));
    }
    return absl::OkStatus();
  };
  if (!round.quorum) {
    KL_ASSIGN_OR_RETURN(ApprovalLog log, ApprovalLog::Open(directory_));
    KL_RETURN_IF_ERROR(UploadLoggedApprovals(study, round, log));
    KL_RETURN_IF_ERROR(reload_after_steps());
    if (!round.contributors && ListMissingMembers(study, rounds.front(), round).empty()) {
      if (round.number > 1) {
        const std::vector<uint32_t> members = ListMemberIndexes(*rounds.front().contributors);
        std::erase_if(round.contributions, [&](const auto& contribution) {
          return !std::ranges::binary_search(members, contribution.first);
        });
      }
      v1::StudyMessage body = StartRoundMessage(study, round.number, index);
      *body.mutable_closure() = round.MakeContributorSet();
      KL_RETURN_IF_ERROR(IgnoreConflict(PutMessage(std::move(body))));
      AddStep("Closed", study, round);
      KL_RETURN_IF_ERROR(reload_after_steps());
    }
    if (!round.quorum) KL_RETURN_IF_ERROR(ApproveRound(study, round, *index, allows_overlap, log));
    KL_RETURN_IF_ERROR(reload_after_steps());
  }
  return ReleaseShares(study, round, *index);
}

absl::Status Holder::UploadLoggedApprovals(const Study& study, const Round& round,
                                           const ApprovalLog& log) {
  for (const Message& message : log.GetMessages()) {
    if (!IsApprovalOf(message, study) || message.body.round() != round.number ||
        HasMessage(round.approvals, message)) {
      continue;
    }
    KL_RETURN_IF_ERROR(board_.PutMessage(message, ""));
    AddStep("Repeated the approval of", study, round);
  }
  return absl::OkStatus();
}

absl::Status Holder::SyncHistory(const std::vector<GenerationSetup>& setups) {
  for (const GenerationSetup& setup : std::views::reverse(setups)) {
    const std::optional<uint32_t> index = keys_.FindIndex(setup.committee.GetList().holders());
    if (!index) continue;
    KL_ASSIGN_OR_RETURN(const ApprovalLog log, ApprovalLog::Open(directory_));
    return ExchangeHistory(setup.committee, *index, log).status();
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Message>> Holder::ExchangeHistory(const Committee& committee,
                                                             uint32_t holder_index,
                                                             const ApprovalLog& log) {
  KL_ASSIGN_OR_RETURN(std::vector<Message> messages, board_.ListMessages(kHistoryRoot));
  std::set<std::string> listed_entries;
  for (const Message& message : messages) listed_entries.insert(message.body.history_entry());
  messages.insert(messages.end(), log.GetMessages().begin(), log.GetMessages().end());
  for (const Message& message : log.GetMessages()) {
    const std::string& entry_bytes = message.body.history_entry();
    if (!message.body.has_history_entry() || !listed_entries.insert(entry_bytes).second) continue;
    absl::Status status = board_.PutMessage(message, "");
    if (!status.ok() && !IsRetryable(status)) {
      // A restore has lost its generation too, or its path has been taken since.
      messages.push_back(SignEntry(committee, keys_, holder_index, messages, entry_bytes));
      status = board_.PutMessage(messages.back(), "");
    }
    KL_RETURN_IF_ERROR(status);
    report_.steps.emplace_back("Repeated an entry of the history");
  }
  return messages;
}

absl::Status Holder::RefuseRound(const Study& study, const Round& round, uint32_t holder_index,
                                 v1::RefusalReason reason) {
  report_.refusals[study.GetName()] = DescribeRefusal(reason);
  if (const auto refusal = round.refusals.find(holder_index);
      refusal != round.refusals.end() && refusal->second >= reason) {
    return absl::OkStatus();
  }
  v1::StudyMessage body = StartRoundMessage(study, round.number, holder_index);
  body.set_refusal(reason);
  return PutMessage(std::move(body));
}

absl::Status Holder::ApproveRound(const Study& study, const Round& round, uint32_t holder_index,
                                  bool allows_overlap, ApprovalLog& log) {
  if (!round.contributors || !round.FindListedContributions()) return absl::OkStatus();
  if (study.GetDeals()[holder_index].body.deal().log_id() != log.GetId()) {
    return RefuseRound(study, round, holder_index, v1::REFUSAL_REASON_MISSING_LOG);
  }
  if (HasApprovedOtherSet(log, study, round.number, *round.contributors) ||
      HasHandedOverWithout(log, study)) {
    return RefuseRound(study, round, holder_index, v1::REFUSAL_REASON_OTHER_SET);
  }
  KL_RETURN_IF_ERROR(RequireHandovers(study.GetCommittee(), study.GetDeals(), holder_index, log));
  // Of two holders that upload entries at once and then list them, at least one sees the fork
  // before it approves. So the approved entries stay in one order, and none needs a repetition.
  // Likewise, of two that approve different positions at once, at least one then approves both.
  constexpr int kMaxPlacementCount = 4;
  Round current = round;
  bool may_place = true;
  auto placement_time = std::chrono::steady_clock::now();
  for (int placement_count = 0; placement_count < kMaxPlacementCount;) {
    KL_ASSIGN_OR_RETURN(const Outcome outcome, ApproveOrPlaceEntry(study, current, holder_index,
                                                                   allows_overlap, may_place, log));
    if (outcome == Outcome::kDone) return absl::OkStatus();
    may_place = outcome != Outcome::kPlaced;
    if (outcome == Outcome::kForked) {
      SleepAfterFork(std::chrono::steady_clock::now() - placement_time, ++placement_count);
      placement_time = std::chrono::steady_clock::now();
    }
    KL_ASSIGN_OR_RETURN(Round reloaded, Round::Load(board_, study, round.number));
    if (outcome == Outcome::kApproved &&
        (reloaded.quorum || ListUnapprovedEntries(reloaded, log).empty())) {
      return absl::OkStatus();
    }
    current.approvals = std::move(reloaded.approvals);
  }
  AddStep("Added to the history", study, round);
  return absl::OkStatus();
}

absl::StatusOr<Holder::Outcome> Holder::ApproveOrPlaceEntry(const Study& study, const Round& round,
                                                            uint32_t holder_index,
                                                            bool allows_overlap, bool may_place,
                                                            ApprovalLog& log) {
  const auto contributions = round.FindListedContributions();
  if (!round.contributors || !contributions) return Outcome::kDone;
  const v1::ContributorSet& set = *round.contributors;
  KL_ASSIGN_OR_RETURN(const std::vector<Message> entries,
                      ExchangeHistory(study.GetCommittee(), holder_index, log));
  // It has every entry that the log has approved, whatever the board has listed.
  const History history(entries);
  const v1::HistoryEntry entry = ChooseEntry(history, log, study, round, set);
  const std::string entry_digest = ComputeDigest(entry.SerializeAsString());

  v1::StudyMessage body = StartRoundMessage(study, round.number, holder_index);
  std::set<std::string> approved_digests;
  for (const Message& message : log.GetMessages()) {
    if (!message.body.has_approval()) continue;
    const std::string& approved_digest = message.body.approval().entry_digest();
    if (approved_digest == entry_digest) return Outcome::kDone;
    const v1::HistoryEntry* approved = history.FindEntry(approved_digest);
    if (approved == nullptr) {
      return MakeError(ErrorCode::kDataLoss,
                       "the approval log lacks an entry that it has approved");
    }
    approved_digests.insert(approved_digest);
    if (approved->set_digest() == entry.set_digest()) body.set_sequence(body.sequence() + 1);
  }
  if (!allows_overlap && !history.FindExposedGroup(entry).empty() &&
      !HasAcceptedAllSets(history, entry, approved_digests)) {
    KL_RETURN_IF_ERROR(RefuseRound(study, round, holder_index, v1::REFUSAL_REASON_OVERLAP));
    return Outcome::kDone;
  }

  std::vector<Message> decision;
  for (const std::string& digest : history.ListAncestors(entry)) {
    decision.push_back(history.GetMessage(digest));
  }
  if (history.FindEntry(entry_digest) == nullptr) {
    if (!may_place) return Outcome::kForked;
    decision.push_back(
        SignEntry(study.GetCommittee(), keys_, holder_index, entries, entry.SerializeAsString()));
    KL_RETURN_IF_ERROR(log.AddMessages(decision));
    KL_RETURN_IF_ERROR(board_.PutMessage(decision.back(), ""));
    return Outcome::kPlaced;
  }

  std::vector<std::string> share_digests(study.GetSubkeyExchangeKeys().size());
  KL_RETURN_IF_ERROR(VisitShares(study, keys_, holder_index, entry.set_digest(), *contributions, {},
                                 [&](const ComputedShare& computed) {
                                   share_digests[computed.share.subkey_index()] =
                                       ComputeShareDigest(computed.share);
                                   return absl::OkStatus();
                                 }));
  *body.mutable_approval()->mutable_contributors() = set;
  body.mutable_approval()->set_entry_digest(entry_digest);
  body.mutable_approval()->mutable_share_digests()->Assign(share_digests.begin(),
                                                           share_digests.end());

  const Message approval = Message::Create(std::move(body), &keys_.signing_key);
  // A logged approval is uploaded again by every sync, so the service must accept it.
  KL_RETURN_IF_ERROR(study.VerifyMessage(approval));
  decision.push_back(history.GetMessage(entry_digest));
  decision.push_back(approval);
  KL_RETURN_IF_ERROR(log.AddMessages(decision));
  KL_RETURN_IF_ERROR(board_.PutMessage(approval, ""));
  AddStep("Approved", study, round);
  return Outcome::kApproved;
}

absl::Status Holder::ReleaseShares(const Study& study, const Round& round, uint32_t holder_index) {
  const auto contributions = round.FindListedContributions();
  if (!round.quorum || !contributions) return absl::OkStatus();
  std::atomic<bool> has_released = false;
  const auto release = [&](ComputedShare computed) {
    const uint32_t subkey_index = computed.share.subkey_index();
    if (ComputeShareDigest(computed.share) != round.quorum->share_digests[subkey_index]) {
      return MakeError(
          ErrorCode::kVerificationFailed,
          fmt::format("the share of subkey {} in study {} differs from the approved one",
                      subkey_index, study.GetName()));
    }
    v1::StudyMessage body = StartRoundMessage(study, round.number, holder_index);
    *body.mutable_share() = std::move(computed.share);
    has_released = true;
    return IgnoreConflict(PutMessage(std::move(body), std::move(computed.payload)));
  };
  KL_RETURN_IF_ERROR(VisitShares(study, keys_, holder_index,
                                 ComputeSetDigest(study, round.number, round.quorum->contributors),
                                 *contributions, round.shares, release));
  if (has_released) AddStep("Released shares of", study, round);
  return absl::OkStatus();
}

}  // namespace keylease::studies
