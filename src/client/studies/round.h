// What the board shows of one generation's setup, and of one round of a study.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/studies/board.h"

namespace keylease::studies {

// Its messages have been verified.
struct GenerationSetup {
  // In ascending order of generation.
  static absl::StatusOr<std::vector<GenerationSetup>> ListAll(Board& board);

  // In order of holder. Empty until every holder has dealt.
  std::vector<Message> GetAllDeals() const;
  // The holders whose deal is missing, or else whose handover is, or else whose confirmation is.
  std::vector<std::string> ListAwaitedHolders() const;
  // Whether every quorum of `predecessor` has an honest holder in `handovers`. False without one.
  bool HasEnoughHandovers() const;
  // Whether no other roster can get as many handovers. Only for a predecessor with 3 holders does
  // that take one more than HasEnoughHandovers: all of them.
  bool IsOnlySuccessor() const;
  // As in "waits for `keylease study sync` by north". ListAwaitedHolders must not be empty.
  std::string DescribeWait() const;

  Committee committee;
  // These two are by holder index.
  std::map<uint32_t, Message> deals;
  std::map<uint32_t, Message> confirmations;
  // Null for the first generation, and until every holder has dealt.
  std::shared_ptr<const GenerationSetup> predecessor;
  // By holder index in `predecessor`: history entries that follow all of that holder's approvals.
  std::map<uint32_t, Message> handovers;
  // Whether a later holder list names the same predecessor.
  bool is_superseded = false;
};

// A roster is a holder list with its predecessor and its holders' approval logs. The
// `context_digest` of a holder list is empty, or has the digests of the consortium's first roster
// and of the preceding one. The generation's number is no part of it, as a restore can change that.
std::string ComputeRosterDigest(const Committee& committee, std::span<const Message> deals);
std::string GetFirstRosterDigest(const Committee& committee, std::span<const Message> deals);
// The `context_digest` of a holder list that succeeds this one.
std::string MakeSuccessorContext(const Committee& committee, std::span<const Message> deals);

// A handover is a history entry without members. Its `study_digest` is the signer's roster, and its
// `set_digest` the succeeding one. Returns nothing unless `message` is one of `roster_digest`.
std::optional<v1::HistoryEntry> ParseHandover(const Message& message,
                                              const std::string& roster_digest);

// Enough approvals of one contributor set at one position of the history.
struct Quorum {
  v1::ContributorSet contributors;
  // By subkey. At least `threshold` of its holders have signed each, so an honest one has.
  std::vector<std::string> share_digests;
};

// Its messages have been verified.
struct Round {
  static absl::StatusOr<Round> Load(Board& board, const Study& study, uint32_t number);

  bool IsEmpty() const { return contributions.empty() && !contributors; }
  bool IsReleased() const {
    return quorum && shares.size() == quorum->share_digests.size() && FindListedContributions();
  }
  // Of all present contributions.
  v1::ContributorSet MakeContributorSet() const;
  // Those of `contributors`, or nothing while a restore of the cluster has lost one.
  std::optional<std::vector<const Message*>> FindListedContributions() const;

  uint32_t number = 0;
  // By member index.
  std::map<uint32_t, Message> contributions;
  // The set with the most approvals, or else the closed one.
  std::optional<v1::ContributorSet> contributors;
  std::vector<Message> approvals;
  // The holders of the largest group that has approved `contributors` at one position.
  std::set<uint32_t> approver_indexes;
  std::optional<Quorum> quorum;
  // By holder index.
  std::map<uint32_t, v1::RefusalReason> refusals;
  // By subkey index.
  std::map<uint32_t, Message> shares;
};

// The rounds that have begun, and at least the first.
absl::StatusOr<std::vector<Round>> LoadRounds(Board& board, const Study& study);

std::vector<uint32_t> ListMemberIndexes(const v1::ContributorSet& set);
// The members whose contribution `round` lacks. Later rounds have the contributors of the first.
std::vector<uint32_t> ListMissingMembers(const Study& study, const Round& first_round,
                                         const Round& round);

}  // namespace keylease::studies
