// Fingerprints of a replica's latest changes.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "absl/hash/hash.h"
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
  static constexpr size_t kSlotCount = size_t{1} << 20;

  static uint64_t GetFingerprint(const v1::StoredObject& object) {
    return absl::HashOf(true, object.name(), object.digest());
  }
  static uint64_t GetFingerprint(const v1::NameRange& tombstone) {
    return absl::HashOf(false, tombstone.begin(), tombstone.end());
  }
  void Add(uint64_t fingerprint) {
    slots_[fingerprint % kSlotCount].store(fingerprint, std::memory_order_relaxed);
  }

  std::vector<std::atomic<uint64_t>> slots_ = std::vector<std::atomic<uint64_t>>(kSlotCount);
};

}  // namespace keylease::store
