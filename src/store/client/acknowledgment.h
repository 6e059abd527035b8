// When the responses of a group's replicas prove that their copies are durable.
#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "store/client/protocol.h"

namespace keylease::store {

using SlotSet = std::bitset<kReplicaCount>;

// What a serving replica knew after an operation. See StoreResponse.
struct Acknowledgment {
  size_t slot = 0;
  uint64_t epoch = 0;
  std::array<uint64_t, kReplicaCount> incarnations{};
  std::array<uint64_t, kReplicaCount> permits{};
};

// Returns nothing if the replica does not serve.
inline std::optional<Acknowledgment> GetAcknowledgment(size_t slot,
                                                       const v1::StoreResponse& response) {
  if (!response.is_serving() || response.incarnations_size() != kReplicaCount) return std::nullopt;
  Acknowledgment acknowledgment{slot, response.epoch()};
  std::ranges::copy(response.incarnations(), acknowledgment.incarnations.begin());
  if (response.permits_size() == kReplicaCount) {
    std::ranges::copy(response.permits(), acknowledgment.permits.begin());
  }
  return acknowledgment;
}

// Whether two slots have a durable copy each. That is unknown if one replica has heard from a newer
// incarnation of the other, which may have lost its disk and caught up before the write arrived, or
// if their epochs differ.
inline bool AreConsistent(const Acknowledgment& first, const Acknowledgment& second) {
  return first.epoch == second.epoch &&
         first.incarnations[first.slot] == second.incarnations[first.slot] &&
         first.incarnations[second.slot] == second.incarnations[second.slot];
}

// Whether the two copies suffice, because both were made during one exclusion of the third slot.
inline bool MayOmitThirdSlot(const Acknowledgment& first, const Acknowledgment& second) {
  const size_t third = kReplicaCount - first.slot - second.slot;
  return first.permits[third] != 0 && first.permits[third] == second.permits[third];
}

}  // namespace keylease::store
