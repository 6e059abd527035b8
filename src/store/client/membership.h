// Questions about a group's membership, which is a v1::StoreGroup.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>

#include "keylease/v1/common.pb.h"
#include "store/client/protocol.h"

namespace keylease::store {

// A group that was recorded without node names is valid too.
inline bool IsValidGroup(const v1::StoreGroup& group) {
  const std::set names(group.node_names().begin(), group.node_names().end());
  const bool has_names = names.size() == kReplicaCount && group.node_names_size() == kReplicaCount;
  return group.addresses_size() == kReplicaCount && group.candidate().slot() < kReplicaCount &&
         (has_names || (names.empty() && group.epoch() == 0));
}

// Epochs start from the coordinator's `term`, so that none is used twice after metadata was lost.
inline uint64_t GetNextEpoch(uint64_t epoch, uint64_t term) {
  constexpr int kEpochBitsPerTerm = 24;
  return std::max(epoch + 1, term << kEpochBitsPerTerm);
}

inline std::optional<size_t> FindHeldSlot(const v1::StoreGroup& group, std::string_view node_name) {
  const auto name = std::ranges::find(group.node_names(), node_name);
  if (name == group.node_names().end()) return std::nullopt;
  return name - group.node_names().begin();
}

inline bool IsCandidate(const v1::StoreGroup& group, std::string_view node_name) {
  return group.has_candidate() && group.candidate().node_name() == node_name;
}

// Whether a committed membership gives the store no slot, so that its objects are obsolete.
inline bool HasLostSlot(const v1::StoreGroup& group, std::string_view node_name) {
  return group.epoch() > 0 && !FindHeldSlot(group, node_name) && !IsCandidate(group, node_name);
}

// A slot with a candidate counts toward no quorum.
inline bool IsFenced(const v1::StoreGroup& group, size_t slot) {
  return group.has_candidate() && group.candidate().slot() == slot;
}

}  // namespace keylease::store
