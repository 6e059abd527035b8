// Fingerprints of a replica's latest changes.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "keylease/v1/store.pb.h"

namespace keylease::store {

// Nearly every change in a peer's log has also been made here a few seconds earlier. This cache
// tells anti-entropy so without a lookup in the index. It may forget any change. Thread-safe,
// but one thread may add changes at a time.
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
    return std::ranges::any_of(buckets_[fingerprint % kBucketCount].slots, [&](const auto& slot) {
      return slot.load(std::memory_order_relaxed) == fingerprint;
    });
  }

 private:
  static constexpr size_t kBucketCount = size_t{1} << 15;

  // One cache line, with the newest fingerprint first. A change thus stays for about as long as
  // every other, where a direct-mapped table would lose a fifth of them at a quarter of its size.
  struct alignas(64) Bucket {
    std::array<std::atomic<uint64_t>, 8> slots;
  };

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
    for (std::atomic<uint64_t>& slot : buckets_[fingerprint % kBucketCount].slots) {
      const uint64_t previous = slot.load(std::memory_order_relaxed);
      slot.store(fingerprint, std::memory_order_relaxed);
      fingerprint = previous;
    }
  }

  std::vector<Bucket> buckets_ = std::vector<Bucket>(kBucketCount);
};

}  // namespace keylease::store
