#include "store/replica/identity_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/history.h"
#include "base/status.h"

namespace keylease::store {
namespace {

size_t CountSlotsWithIdentity(const DiskStates& states, const v1::DiskIdentity& identity) {
  return std::ranges::count_if(states, [&](const auto& entry) {
    return HasSlot(entry.first, entry.second) && IsSameIdentity(entry.second.identity(), identity);
  });
}

absl::Status CheckHoldersResponded(const v1::StoreGroup& membership, const DiskStates& states) {
  for (const std::string& name : membership.node_names()) {
    if (states.contains(name)) continue;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("waiting for {} to report the identity of its disk", name));
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::DiskIdentity> ChooseRecordedIdentity(const IdentityEvidence& evidence) {
  const DiskStates& states = evidence.states;
  v1::DiskIdentity identity = CollectIdentity(states, evidence.restore_epoch);
  if (IsSameIdentity(states.at(evidence.node_name).identity(), identity)) return identity;
  const v1::StoreGroup membership = FindLatestMembership(states, identity, evidence.topology);
  if (const auto others = ListOtherHolders(states, identity, membership); others.size() > 1) {
    return MakeOtherDisksError(others);
  }
  const size_t slot_count = CountSlotsWithIdentity(states, identity);
  if (slot_count < 2) KL_RETURN_IF_ERROR(CheckHoldersResponded(membership, states));
  if (slot_count > 0) return identity;
  return MakeError(ErrorCode::kFailedPrecondition,
                   "no disk of the store group has the cluster's data; put the data directories "
                   "back, or run `keylease cluster init` to go on without that data");
}

absl::StatusOr<v1::DiskIdentity> ChooseIdentityOfPeers(const IdentityEvidence& evidence) {
  const v1::DiskState& own_state = evidence.states.at(evidence.node_name);
  std::map<std::string, v1::History> foreign_histories;
  for (const auto& [name, state] : evidence.states) {
    if (!state.has_identity() || !HasSlot(name, state)) continue;
    if (!MatchesCluster(state.identity(), evidence.cluster_id)) {
      foreign_histories[name] = ConvertToHistory(state.identity());
    } else if (name != evidence.node_name &&
               CountSlotsWithIdentity(evidence.states, state.identity()) >= 2 &&
               (!own_state.is_used() || IsSameIdentity(own_state.identity(), state.identity()))) {
      return state.identity();
    }
  }
  // The configuration may be wrong, rather than the disks.
  if (foreign_histories.size() > 1) {
    return MakeOtherClusterError(foreign_histories, evidence.cluster_id);
  }
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("waiting for a peer, a coordinator or `keylease cluster init` to {} "
                               "the identity of the disk",
                               own_state.has_identity() ? "confirm" : "assign"));
}

}  // namespace

absl::StatusOr<v1::DiskIdentity> ChooseIdentity(const IdentityEvidence& evidence) {
  return evidence.restore_epoch != 0 ? ChooseRecordedIdentity(evidence)
                                     : ChooseIdentityOfPeers(evidence);
}

}  // namespace keylease::store
