#include "client/studies/aggregator.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/studies/analysis.h"
#include "client/studies/history.h"
#include "client/studies/masks.h"

namespace keylease::studies {
namespace {

absl::Status AddNewestGeneration(Board& board, v1::StudyDefinition& definition) {
  KL_ASSIGN_OR_RETURN(const std::vector<GenerationSetup> setups, GenerationSetup::ListAll(board));
  if (setups.empty()) {
    return MakeError(ErrorCode::kMissingKey,
                     "the consortium has no holders; run `keylease keys generate --holders FILE`");
  }
  const GenerationSetup& setup = setups.back();
  if (!setup.ListAwaitedHolders().empty()) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("generation {} {}", setup.committee.GetGeneration(), setup.DescribeWait()));
  }
  *definition.add_key_messages() = setup.committee.GetMessage().stored;
  for (const auto* messages : {&setup.deals, &setup.confirmations}) {
    for (const auto& [index, message] : *messages) *definition.add_key_messages() = message.stored;
  }
  return absl::OkStatus();
}

absl::Status CheckOverlap(Board& board, const Study& study, const v1::ContributorSet& set) {
  KL_ASSIGN_OR_RETURN(const std::vector<Message> messages, board.ListMessages(kHistoryRoot));
  const History history(messages);
  const v1::HistoryEntry entry = history.PlaceEntry(MakeHistoryEntry(study, 1, set));
  const std::vector<std::string> keys = history.FindExposedGroup(entry);
  const auto covers_entry = [&](const std::string& digest) {
    return IsCoveredBy(entry, *history.FindEntry(digest));
  };
  if (keys.empty() || std::ranges::any_of(history.ListAncestors(entry), covers_entry)) {
    return absl::OkStatus();
  }
  std::vector<std::string> names;
  for (const std::string& key : keys) {
    const Identities& members = study.GetDefinition().members();
    const auto member = std::ranges::find(members, key, &v1::MemberIdentity::signing_key);
    names.push_back(member == members.end() ? "a member of an earlier study" : member->name());
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("with earlier studies, the present contributors of {} could reveal "
                               "the total of only {}; wait for further contributions, or let the "
                               "aggregator and the holders pass --allow-overlap",
                               study.GetName(), fmt::join(names, ", ")));
}

}  // namespace

absl::StatusOr<GenerationSetup> StartGeneration(Board& board, const std::string& consortium,
                                                const std::vector<v1::MemberIdentity>& holders,
                                                uint32_t threshold) {
  KL_ASSIGN_OR_RETURN(std::vector<GenerationSetup> setups, GenerationSetup::ListAll(board));
  v1::StudyMessage body;
  v1::HolderList& list = *body.mutable_holder_list();
  list.set_consortium(consortium);
  list.mutable_holders()->Assign(holders.begin(), holders.end());
  list.set_threshold(threshold);
  for (const GenerationSetup& setup : setups) {
    // Until a holder confirms it, a roster that may not be the only successor has not started.
    if (setup.IsOnlySuccessor() || setup.ListAwaitedHolders().empty() ||
        (setup.HasEnoughHandovers() && !setup.confirmations.empty())) {
      body.set_context_digest(MakeSuccessorContext(setup.committee, setup.GetAllDeals()));
    }
  }
  // A repetition continues an incomplete generation, unless that names an outdated predecessor.
  if (!setups.empty() && !setups.back().ListAwaitedHolders().empty() &&
      (setups.back().HasEnoughHandovers() ||
       setups.back().committee.GetMessage().body.context_digest() == body.context_digest()) &&
      setups.back().committee.GetList().SerializeAsString() == list.SerializeAsString()) {
    return std::move(setups.back());
  }
  // Another successor of its predecessor would split the handovers. The holders that have not
  // handed over may be lost, so perhaps neither could start.
  if (!setups.empty() && !setups.back().handovers.empty() &&
      setups.back().committee.GetMessage().body.context_digest() == body.context_digest()) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("generation {} has a handover, so it can be replaced only once it has started; "
                    "it {}",
                    setups.back().committee.GetGeneration(), setups.back().DescribeWait()));
  }
  body.set_generation(setups.empty() ? 1 : setups.back().committee.GetGeneration() + 1);
  KL_ASSIGN_OR_RETURN(Committee committee, Committee::Parse(Message::Create(body, nullptr)));
  KL_RETURN_IF_ERROR(board.PutMessage(committee.GetMessage(), ""));
  return GenerationSetup{std::move(committee)};
}

absl::StatusOr<Study> CreateStudy(Board& board, const StudyOptions& options) {
  KL_RETURN_IF_ERROR(ValidateName("study name", options.name));
  KL_ASSIGN_OR_RETURN(const auto analysis, Analysis::Parse(options.analysis_json));
  v1::StudyMessage body;
  body.set_study_name(options.name);
  v1::StudyDefinition& definition = *body.mutable_definition();
  const auto& recipients = options.recipients.empty() ? options.members : options.recipients;
  definition.mutable_members()->Assign(options.members.begin(), options.members.end());
  definition.mutable_recipients()->Assign(recipients.begin(), recipients.end());
  definition.set_min_members(options.min_members);
  definition.set_max_rounds(analysis->GetMaxRounds());
  definition.set_word_count(std::min<size_t>(analysis->GetWordCount(), UINT32_MAX));
  definition.set_analysis_json(options.analysis_json);
  for (const v1::MemberIdentity& member : options.members) {
    if (analysis->GetMaxRounds() == 1 ||
        std::ranges::count(recipients, GetFingerprint(member), GetFingerprint) > 0) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("recipients lacks {}, but every member of a fit needs the totals "
                                 "of each round",
                                 member.name()));
  }
  KL_RETURN_IF_ERROR(AddNewestGeneration(board, definition));
  KL_ASSIGN_OR_RETURN(Message message, Message::Parse(Message::Create(body, nullptr).stored));
  KL_ASSIGN_OR_RETURN(Study study, Study::Parse(std::move(message)));
  KL_RETURN_IF_ERROR(board.PutMessage(study.GetMessage(), ""));
  return study;
}

absl::Status CloseStudy(Board& board, const Study& study, bool allows_overlap) {
  KL_ASSIGN_OR_RETURN(Round round, Round::Load(board, study, 1));
  while (!round.contributors) {
    v1::StudyMessage body = StartRoundMessage(study, 1, std::nullopt);
    *body.mutable_closure() = round.MakeContributorSet();
    KL_RETURN_IF_ERROR(AddContext(study.VerifyContributorSet(body.closure()),
                                  "study " + study.GetName() + " cannot close"));
    if (!allows_overlap) KL_RETURN_IF_ERROR(CheckOverlap(board, study, body.closure()));
    absl::Status status = board.PutMessage(Message::Create(std::move(body), nullptr), "");
    if (HasErrorCode(status, ErrorCode::kAlreadyExists)) break;
    if (!HasErrorCode(status, ErrorCode::kFailedPrecondition)) return status;
    // The service refuses a closure that lacks a contribution.
    const size_t previous_count = round.contributions.size();
    KL_ASSIGN_OR_RETURN(round, Round::Load(board, study, 1));
    if (round.contributions.size() <= previous_count) return status;
  }
  return absl::OkStatus();
}

absl::StatusOr<Study> ReadStudy(Board& board, const std::string& name) {
  KL_RETURN_IF_ERROR(ValidateName("study name", name));
  const std::string path = GetDefinitionPath(name);
  KL_ASSIGN_OR_RETURN(std::vector<Message> messages, board.ListMessages(path));
  if (messages.empty() || messages.front().GetPath() != path) {
    return MakeError(ErrorCode::kNotFound, fmt::format("study {} does not exist", name));
  }
  return Study::Parse(std::move(messages.front()));
}

}  // namespace keylease::studies
