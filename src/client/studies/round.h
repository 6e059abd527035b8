// What the board shows of one generation's setup, and of one round of a study.
#pragma once

#include <map>
#include <optional>
#include <set>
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
  // The holders whose deal is missing, or if there is none, whose confirmation is.
  std::vector<std::string> ListAwaitedHolders() const;

  Committee committee;
  // These two are by holder index.
  std::map<uint32_t, Message> deals;
  std::map<uint32_t, Message> confirmations;
};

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
