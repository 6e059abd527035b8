#include "store/disk/range_digest_cache.h"

#include "base/status.h"

namespace keylease::store {

absl::StatusOr<std::string> RangeDigestCache::GetDigest(
    const v1::NameRange& range, absl::FunctionRef<absl::StatusOr<std::string>()> compute) {
  const auto pending_digest = std::make_shared<std::optional<std::string>>();
  if (range.begin() < range.end()) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = entries_.find(range.end());
    if (entry != entries_.end() && entry->second.begin == range.begin() && *entry->second.digest) {
      return **entry->second.digest;
    }
    EraseOverlapping(range.begin(), range.end());
    if (entries_.size() < kMaxRangeCount) entries_[range.end()] = {range.begin(), pending_digest};
  }
  KL_ASSIGN_OR_RETURN(std::string digest, compute());
  const absl::MutexLock lock(&mutex_);
  *pending_digest = digest;
  return digest;
}

void RangeDigestCache::Invalidate(const v1::LogEntry& changes) {
  const absl::MutexLock lock(&mutex_);
  if (entries_.empty()) return;
  for (const v1::StoredObject& object : changes.objects()) {
    const auto entry = entries_.upper_bound(object.name());
    if (entry != entries_.end() && entry->second.begin <= object.name()) entries_.erase(entry);
  }
  for (const v1::NameRange& range : changes.tombstones()) {
    EraseOverlapping(range.begin(), range.end());
  }
}

void RangeDigestCache::EraseOverlapping(const std::string& begin, const std::string& end) {
  auto entry = entries_.upper_bound(begin);
  while (entry != entries_.end() && entry->second.begin < end) entry = entries_.erase(entry);
}

}  // namespace keylease::store
