// Fingerprints of a replica's latest changes.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "keylease/v1/store.pb.h"

namespace keylease::store {

// Nearly every change in a peer's log has also been made here a few seconds earlier. This cache
// tells anti-entropy so without a lookup in the index. It may forget any change. Thread-safe.
class RecentChanges {
 public:
  void AddChanges(const v1::LogEntry& entry) {
    for (const v1::StoredObject& object : entry.objects()) Add(GetFingerprint(object));
    for (const v1::NameRange& tombstone : entry.tombstones()) Add(GetFingerprint(tombstone));
  }

  // `change` is a StoredObject or a tombstone's NameRange.
  template <typename Change>
  bool Contains(const Change& change) const {
    const uint64_t fingerprint = GetFingerprint(change);
    return slots_[fingerprint % kSlotCount].load(std::memory_order_relaxed) == fingerprint;
  }

 private:
  static constexpr size_t kSlotCount = size_t{1} << 18;

  // Equal in every process, unlike absl::Hash, so that a simulation replays.
  static uint64_t HashPair(std::string_view first, std::string_view second) {
    const std::hash<std::string_view> hash;
    return hash(first) * 0x9e3779b97f4a7c15 + hash(second);
  }
  static uint64_t GetFingerprint(const v1::StoredObject& object) {
    return HashPair(object.name(), object.digest());
  }
  static uint64_t GetFingerprint(const v1::NameRange& tombstone) {
    return ~HashPair(tombstone.begin(), tombstone.end());
  }
  void Add(uint64_t fingerprint) {
    slots_[fingerprint % kSlotCount].store(fingerprint, std::memory_order_relaxed);
  }

  std::vector<std::atomic<uint64_t>> slots_ = std::vector<std::atomic<uint64_t>>(kSlotCount);
};

}  // namespace keylease::store
