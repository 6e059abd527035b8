#include "store/replica/history_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/history.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

// A store without a slot may have been down since before a restore, so it has no vote. A candidate
// has one, because it may not have learned of its promotion.
bool HasSlot(const std::string& name, const v1::DiskState& state) {
  return FindHeldSlot(state.membership(), name) || IsCandidate(state.membership(), name);
}

absl::Status CheckHoldersResponded(const v1::StoreGroup& membership, const DiskStates& states) {
  for (const std::string& name : membership.node_names()) {
    if (states.contains(name)) continue;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("waiting for {} to confirm the history of the disks", name));
  }
  return absl::OkStatus();
}

// No store of the cluster has data, so any history will do.
absl::StatusOr<HistoryChoice> ChooseInitialHistory(
    const std::string& node_name, const std::string& cluster_id, const v1::StoreGroup& topology,
    const DiskStates& states, const std::map<std::string, v1::History>& votes) {
  KL_RETURN_IF_ERROR(CheckHoldersResponded(topology, states));
  std::map<std::string, v1::History> foreign_histories;
  std::string creator_name;
  for (const std::string& name : topology.node_names()) {
    if (states.at(name).is_used()) {
      foreign_histories[name] = states.at(name).history();
    } else if (creator_name.empty()) {
      creator_name = name;
    }
  }
  // The configuration may be wrong, rather than the disks.
  if (foreign_histories.size() > 1) return MakeOtherClusterError(foreign_histories, cluster_id);
  for (const std::string& name : topology.node_names()) {
    if (votes.contains(name) && !foreign_histories.contains(name)) {
      return HistoryChoice{states.at(name).history()};
    }
  }
  if (creator_name == node_name) return HistoryChoice();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("waiting for {} to create the group's history", creator_name));
}

absl::StatusOr<HistoryChoice> ChooseHistoryByVotes(const std::string& node_name,
                                                   const std::string& cluster_id,
                                                   const v1::StoreGroup& topology,
                                                   const DiskStates& states) {
  std::map<std::string, v1::History> votes;
  std::map<std::string, v1::History> used_histories;
  for (const auto& [name, state] : states) {
    if (!state.has_history() || !HasSlot(name, state) ||
        !MatchesCluster(state.history(), cluster_id)) {
      continue;
    }
    votes[name] = state.history();
    // An unused history has nothing to lose to an earlier one.
    if (!state.is_used()) votes[name].clear_creation_unix_ms();
    if (state.is_used() && state.history().cluster_id() == cluster_id) {
      used_histories[name] = state.history();
    }
  }
  KL_ASSIGN_OR_RETURN(std::optional<v1::History> majority, FindMajorityHistory(votes));
  if (majority) {
    for (const auto& [name, state] : states) {
      if (IsSameHistory(state.history(), *majority)) MergeHistory(state.history(), *majority);
    }
    return HistoryChoice{*std::move(majority), /*has_majority=*/true};
  }
  if (used_histories.empty()) {
    return ChooseInitialHistory(node_name, cluster_id, topology, states, votes);
  }
  if (used_histories.size() > 1) {
    KL_RETURN_IF_ERROR(CheckHoldersResponded(states.at(node_name).membership(), states));
    return MakeHistoryConflictError(used_histories);
  }
  const v1::DiskState& survivor = states.at(used_histories.begin()->first);
  KL_RETURN_IF_ERROR(CheckHoldersResponded(survivor.membership(), states));
  return HistoryChoice{survivor.history()};
}

// Whether the store `node_name` would follow no membership that the disks of `history` have not led
// to.
bool IsMembershipKnown(const std::string& node_name, const v1::History& history,
                       const DiskStates& states) {
  const v1::StoreGroup& membership = states.at(node_name).membership();
  return std::ranges::any_of(states, [&](const auto& entry) {
    const v1::StoreGroup& other = entry.second.membership();
    // A candidate may be the first to learn of its promotion.
    return IsSameHistory(entry.second.history(), history) &&
           (other.epoch() > membership.epoch() || IsCandidate(other, node_name) ||
            other.SerializeAsString() == membership.SerializeAsString());
  });
}

// Returns the history that the other disks choose, if one of its disks had the index of `node_name`
// at the upgrade. The disk of `node_name` is then equivalent to an old copy of that one.
std::optional<HistoryChoice> FindHistoryWithEqualIndex(const std::string& node_name,
                                                       const std::string& cluster_id,
                                                       const v1::StoreGroup& topology,
                                                       DiskStates states) {
  v1::DiskState& own_state = states.at(node_name);
  const std::string& digest = own_state.index_digest();
  own_state.clear_history();
  own_state.clear_is_used();
  auto choice = ChooseHistoryByVotes(node_name, cluster_id, topology, states);
  if (!choice.ok() || std::ranges::count(choice->history.index_digests(), digest) == 0 ||
      !IsMembershipKnown(node_name, choice->history, states)) {
    return std::nullopt;
  }
  // Two disks without cursors must not exchange their histories.
  if (!choice->has_majority && std::ranges::any_of(states, [&](const auto& entry) {
        return entry.first < node_name && entry.second.index_digest() == digest;
      })) {
    return std::nullopt;
  }
  choice->has_equal_index = true;
  return *std::move(choice);
}

}  // namespace

absl::StatusOr<HistoryChoice> ChooseHistory(const std::string& node_name,
                                            const std::string& cluster_id,
                                            const v1::StoreGroup& topology,
                                            const DiskStates& states) {
  const v1::DiskState& own_state = states.at(node_name);
  const auto shares_history = [&](const auto& entry) {
    return entry.first != node_name && IsSameHistory(entry.second.history(), own_state.history());
  };
  if (!own_state.index_digest().empty() && std::ranges::none_of(states, shares_history)) {
    if (auto choice = FindHistoryWithEqualIndex(node_name, cluster_id, topology, states)) {
      return *std::move(choice);
    }
  }
  return ChooseHistoryByVotes(node_name, cluster_id, topology, states);
}

}  // namespace keylease::store
