#include "store/replica/payload_cache.h"

namespace keylease::store {
namespace {

constexpr std::chrono::seconds kMaxEntryAge{10};

}  // namespace

void PayloadCache::Insert(const v1::StoredObject& object, Buffer content, TimePoint now) {
  if (content.GetSize() > capacity_bytes_ || entries_by_name_.contains(object.name())) return;
  byte_count_ += content.GetSize();
  while (byte_count_ > capacity_bytes_) RemoveEntry(entries_.begin());
  entries_.push_back({object, std::move(content), now + kMaxEntryAge});
  entries_by_name_.emplace(entries_.back().object.name(), std::prev(entries_.end()));
}

std::optional<Buffer> PayloadCache::Take(std::string_view name, std::string_view digest) {
  const auto found = entries_by_name_.find(name);
  if (found == entries_by_name_.end() || found->second->object.digest() != digest) return {};
  return RemoveEntry(found->second);
}

void PayloadCache::RemoveRange(const v1::NameRange& range) {
  for (auto entry = entries_by_name_.lower_bound(range.begin());
       entry != entries_by_name_.end() && entry->first < range.end();) {
    RemoveEntry((entry++)->second);
  }
}

void PayloadCache::RemoveExpired(TimePoint now) {
  while (!entries_.empty() && entries_.front().expiry_time < now) RemoveEntry(entries_.begin());
}

Buffer PayloadCache::RemoveEntry(EntryList::iterator entry) {
  Buffer content = std::move(entry->content);
  byte_count_ -= content.GetSize();
  entries_by_name_.erase(entry->object.name());
  entries_.erase(entry);
  return content;
}

}  // namespace keylease::store
