#include "store/client/identity_discovery.h"

#include <algorithm>

#include "base/history.h"
#include "base/status.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

using Histories = std::map<std::string, v1::History>;

bool LacksPeerCursors(const v1::DiskState& state) { return !state.index_digest().empty(); }

// Whether the store `node_name` would follow no membership that the disks of `identity` have not
// led to.
bool IsMembershipKnown(const std::string& node_name, const v1::DiskIdentity& identity,
                       const DiskStates& states) {
  const v1::StoreGroup& membership = states.at(node_name).membership();
  return std::ranges::any_of(states, [&](const auto& entry) {
    const v1::StoreGroup& other = entry.second.membership();
    // A candidate may be the first to learn of its promotion.
    return IsSameIdentity(entry.second.identity(), identity) &&
           (other.epoch() > membership.epoch() || IsCandidate(other, node_name) ||
            other.SerializeAsString() == membership.SerializeAsString());
  });
}

// Returns the identity of the disks that share an identifier with `history`, and the disks without
// cursors that join it. With an equal index, such a disk is equivalent to an old copy of a member.
DiscoveredIdentity CollectMembers(const DiskStates& states, const v1::History& history,
                                  bool requires_equal_index) {
  v1::DiskIdentity identity;
  for (const auto& [name, state] : states) {
    if (IsSameHistory(ConvertToHistory(state.identity()), history)) {
      MergeIdentity(state.identity(), identity);
    }
  }
  std::set<std::string> joined_names;
  for (const auto& [name, state] : states) {
    if (LacksPeerCursors(state) && !identity.legacy_ids().empty() &&
        !IsSameIdentity(state.identity(), identity) && IsMembershipKnown(name, identity, states) &&
        (!requires_equal_index ||
         std::ranges::count(identity.legacy_index_digests(), state.index_digest()) > 0)) {
      joined_names.insert(name);
    }
  }
  return {std::move(identity), std::move(joined_names)};
}

}  // namespace

absl::StatusOr<DiscoveredIdentity> DiscoverIdentity(const DiskStates& states,
                                                    const std::string& cluster_id) {
  Histories votes;
  Histories foreign_histories;
  for (const auto& [name, state] : states) {
    if (!state.is_used() || !HasSlot(name, state)) continue;
    (MatchesCluster(state.identity(), cluster_id) ? votes : foreign_histories)[name] =
        ConvertToHistory(state.identity());
  }
  KL_ASSIGN_OR_RETURN(const std::optional<v1::History> majority, FindMajorityHistory(votes));
  if (majority) return CollectMembers(states, *majority, /*requires_equal_index=*/true);
  if (votes.empty()) {
    // The configuration may be wrong, rather than the disks.
    if (foreign_histories.size() > 1) return MakeOtherClusterError(foreign_histories, cluster_id);
    return DiscoveredIdentity();
  }
  const auto first = std::ranges::max_element(votes, {}, [&](const auto& entry) {
    const v1::DiskState& state = states.at(entry.first);
    return std::pair(!LacksPeerCursors(state), state.membership().epoch());
  });
  // With two votes, the third disk is the group's one bad disk. A disk without cursors then joins
  // the other whatever its index, as it would at a start of the release that wrote it.
  DiscoveredIdentity discovered =
      CollectMembers(states, first->second, /*requires_equal_index=*/votes.size() != 2);
  const auto is_joined = [&](const auto& entry) {
    return discovered.joined_names.contains(entry.first);
  };
  if (votes.size() == 1 || std::ranges::any_of(votes, is_joined)) return discovered;
  return MakeHistoryConflictError(votes);
}

}  // namespace keylease::store
